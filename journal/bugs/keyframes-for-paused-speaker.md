# One slow viewer made a presenter encode keyframes without end

**Found by** an independent tester (a model).

**How it showed.** A viewer on 330 kbps, whose link carried only the screen, caused 19 keyframes in 30 s.

**Cause.** The paused tile of the speaker asked for a keyframe whenever another tile played, in order to displace it. A screen cannot be displaced.

**Fix.** A trial allocation decides whether the tile would play. Beside a screen it needs the usual margin to resume, so that it does not come and go. After 3 s it displaces a camera even if its keyframe is too large for a replay.

**Cost.** A second allocation while the tile of the speaker is paused.

**Tests.** `TestSpeakerThatCannotDisplaceAScreenGetsNoKeyframeRequests`.
