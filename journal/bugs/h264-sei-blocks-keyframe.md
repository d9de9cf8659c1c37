# An H.264 keyframe with an SEI packet was never forwarded

**Found by** an independent tester (a model).

**How it showed.** The default output of libx264 gave no picture, and a keyframe request every 900 ms without end.

**Cause.** A frame was complete only if each of its sequence numbers carried data. A PPS alone before a slice also hid the start of its frame.

**Fix.** Packets without data count toward completion, in any order of arrival, and any packet may mark the start.

**Cost.** None.

**Tests.** `TestH264FramesWithSEIOrPPSPacketsAreForwarded`.
