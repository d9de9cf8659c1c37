# The uplink was blamed for a layer that the camera lacks

**Found by** an independent tester (a model). Chromium with 640 x 480 on 1,500 kbps, and a Go camera with one layer on an unlimited link, got the cause `uplink`, and their viewers `sender`.

**Cause.** Both findings assumed three layers. No client declares its layers.

**Fix.** A layer that has never arrived counts as missing if the one below is active and has never arrived either, or is over 360p. Counting only layers that have arrived was rejected: a browser on a slow uplink never starts its upper ones.

**Open.** A camera of at most 360p looks like a larger one whose next layer does not fit.

**Tests.** `TestUplinkIsNotBlamedForALayerThatTheCameraLacks`, `TestTopLayerIsPossibleOnlyAboveAMiddleLayerOfAtMost360p`.
