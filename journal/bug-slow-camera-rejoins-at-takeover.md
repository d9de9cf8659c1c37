# Viewers of a slow camera rejoin at each takeover or drain

**Found by** an independent tester (a model), with one camera at 1.3 frames a second or less on clean links. The viewer restarts ICE and keeps its session. Commit 7f5a4ee did not.

**Cause,** from reading the code. The video watermark trails by 1.2 s, and a camera's first frame on the new owner does not raise it. The second frame follows the deadline of 2.8 s.

**Open.** No fix was tried. A single keyframe does not prove that video plays, so counting it could hide a frozen tile beyond the deadline of promise 3.

**Tests.** `TestTakeoverWithSlowCameraCausesNoRejoin` is an expected failure. `TestTakeoverWithCameraAtTwoFramesASecondCausesNoRejoin` passes.
