# connectionQuality did not follow the link

**Found by** an independent tester (a model). It read `fair` at 5 Mbps and at 250 kbps. Throughout a total outage the page said "Good connection", with lit speaking rings.

**Cause.** The node sent its estimate only when a tile changed, so the start value of 549 kbps stayed. The SDK rated the link only when a packet arrived, and kept the last speakers.

**Fix.** The node also sends `slots` once the estimate has been in another of the SDK's three ranges for 2 s. A periodic message was rejected for its cost in large rooms. Probing stops near the demand, so a viewer of one thumbnail keeps a low estimate on any link; `demandMet` tells the SDK to ignore it. After 2 s without a packet the quality is `poor` and nobody speaks. The active speakers are also cleared while signalling is lost. A fourth quality value was rejected, because programs map the three.

**Cost.** A new optional field, and at most one more `slots` message in 2 s for each member.

**Test.** `TestSlotsFollowTheEstimateWhileNoTileChanges`, and "without media the quality is poor and nobody speaks" in test/web/room-reports.test.js.
