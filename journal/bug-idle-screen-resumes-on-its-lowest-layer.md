# An idle screen resumes at half its resolution (open)

**Found by** an independent tester (a model). After a 2 s outage of a presenter whose canvas was idle, a viewer's 960x540 picture
became 480x270 until the canvas changed, in 3 of 3 rounds. A real `getDisplayMedia` source was not tested.

**Cause.** The paused tile restarts on the lowest layer, the only one with [a cached chain](bug-idle-screen-loses-its-chain.md), and the source answers no keyframe request.

**No fix was tried.** A tile whose receiver has the upper layer's last frame could stay on that layer through the pause.

**Test.** `TestIdleScreenKeepsItsUpperLayerAfterItsPresentersOutage`, an expected failure.
