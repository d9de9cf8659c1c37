# An idle screen started or resumed at half its resolution

**Found by** an independent tester (a model). After a 2 s outage of a presenter whose canvas was idle, a viewer's 960x540 picture
became 480x270 until the canvas changed, in 3 of 3 rounds. A late viewer got the same. Chromium's tab capture answers keyframe requests, and was not affected.

**Cause.** Only the lowest layer had [a cached chain](idle-screen-loses-its-chain.md), and the source answers no keyframe request.

**Fix.** A screen's upper layer has a chain too. After 3.5 s without a frame, a large tile starts from it, if it ends with the present picture and crosses the link in 3.5 s.
The tile waits up to 1 s for the estimate, and keeps that layer while the screen is idle. Waiting in every case was tried first, and delayed the last picture of a small chain.

With an idle 1080p canvas, a late viewer in Chromium and in Firefox had 540p before and 1080p after, also after the presenter's outage.

**Cost.** Up to 4 MiB more for each screen, and up to 1 s for the first picture on a slow link.

**Open.** A tile that already plays the lowest layer is not upgraded from the cache, since it would pass through earlier slides. The upper chain is not renewed
at its limit, which would cost every viewer of every screen a keyframe each 14 s. It is also of no use if the screen changed while no tile needed that layer.

**Tests.** `TestIdleScreenKeepsItsUpperLayerAfterItsPresentersOutage`, `TestLateViewerOfIdleScreenGetsItsUpperLayer`, and `idle_upper_layer_test.go`, in which `TestEnlargedTileOfIdleScreenGetsItsUpperLayer` is an expected failure.

**Also open.** An independent tester (a model) hid the tile of an idle Chromium canvas for 6 s, and it returned at half the resolution in 4 of 4 runs. When its upper layer is paused, Chromium encodes one more keyframe on the lowest.
The node cannot tell that from a change, after which the upper chain would show an old slide, so no fix was tried. `TestHiddenTileOfIdleScreenReturnsOnItsUpperLayer` is the expected failure; it passes without that frame.
