# `applyConstraints` no longer enlarged a camera

**Found by** an independent tester (a model). A camera opened at 360p stayed under 720p, and a crop did not reach the fallback stream.

**Cause.** The fallback stream sends a clone of the track. Chromium does not reconfigure a device that has a second track, and a clone keeps its own constraints.

**Fix.** `applyConstraints` stops the clone, and replaces it with a new one afterwards.

**Cost.** The fallback stream has no frames while the device restarts.

**Test.** "the camera can be reconfigured, and the fallback uplink follows it" in `test/web/fallback-sender.test.js`.
