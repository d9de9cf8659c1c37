# The replay of an idle screen froze the camera beside it

**Found by** an independent tester (a model), as a regression of [the fix for long chains](idle-screen-loses-its-chain.md).

**How it showed.** After congestion, a camera froze for 7.6 s on 400 kbps and 4.4 s on 500 kbps, while the screen's chain was replayed.

**Cause.** The pacer ranked a replay like live frames. A resuming tile ranks by its queue time, which all frames of a replay share, so they all preceded the camera.
Without a pause they still preceded a camera's keyframe, which expired and was requested again.

**Fix.** An idle screen's cached delta frames rank last. Its keyframe ranks by its remaining size, as that of a playing screen does. The longest gaps in those two cases are 0.7 and 1.1 s.

**Cost.** Beside a camera, a replay took up to 18% longer. The camera sends only its base temporal layer until the replay ends, as before.

**Tests.** `TestCameraPlaysWhileAPausedIdleScreenResumes` and `TestCameraKeyframePassesTheReplayOfAnIdleScreen`.
