# Viewers of several very slow cameras rejoined

**Found by** an independent tester (a model), with three cameras at 0.5 frames a second or less and no fault.

**Cause.** A beacon listed a tile for 1.2 s after each frame. The client dates a keyframe by the frame before it, which was seconds old. The cameras' turns together held its watermark past the deadline.

**Fix.** A camera's frame that is the first, or follows a silence, counts on the node only with the next one. Exempting the first frame left one rejoin for each viewer.

**Cost.** The loss of such an isolated frame causes no rejoin either.

**Test.** `TestIsolatedFrameDoesNotCountAsAPlayingCamera` covers the rule, and `TestBeaconDoesNotListIsolatedFrames` its effect on the beacon.
