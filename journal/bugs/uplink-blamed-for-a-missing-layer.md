# The uplink was blamed for a layer that the camera lacks

**Found by** an independent tester (a model). Chromium with 640 x 480 on 1,500 kbps, and a Go camera with one layer on an unlimited link, got the cause `uplink`, and their viewers `sender`.

**Cause.** Both findings assumed three layers. No client declares its layers.

**Fix.** A layer that has never arrived counts as missing if the one below is active and has never arrived either, or is a browser's and between 360p and 540p. Counting only layers that have arrived was rejected: a browser on a slow uplink never starts its upper ones.

**A regression.** At first any layer over 360p counted as the top one. Another tester (a model) found that a Go camera of 1080p or 960p on a slow uplink then had no finding. Only the JavaScript SDK's sizes are known, so only they count now.

**Open.** A browser's camera of at most 360p, and a Go camera with two layers, look like larger ones whose next layer does not fit. A browser's 960p that has never sent its top layer looks like 480p.

**Tests.** `TestUplinkIsNotBlamedForALayerThatTheCameraLacks`, `TestTopLayerIsMissingOnlyForABrowsersSmallCapture`.
