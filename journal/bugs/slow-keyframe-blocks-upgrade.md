# A camera keyframe that was slow on its uplink blocked every upgrade

**Found by** an independent tester (a model), as a regression of [the fix for rewinds](picture-rewinds.md).

**How it showed.** With a 720p keyframe of 130 KB on a clean uplink of 3 Mbps, a viewer on 20 Mbps got no 720p frame in 90 s. Each attempt froze the tile for 0.3 to 0.4 s.

**Cause.** A tile's frames waited 350 ms for the next layer's keyframe, even while it kept arriving. They then overtook it, and it was refused.
After the same 350 ms its layer counted as blocked, so tiles that already showed that layer fell to the lowest one at each keyframe for another viewer.

**Fix.** Both limits count from the keyframe's latest new packet. A keyframe gets 1 s of growth, and a tile waits 1.2 s at most. That wait makes no base frame overdue, so the tile continues if the keyframe fails.
A screen's 3 s were rejected for cameras, whose waiting frames expire after 1.5 s.

**Cost.** One freeze for as long as the keyframe takes: 0.38 s in the tester's case, which then stays at 720p. A keyframe that needs over 1.2 s still fails, with the same backoff.

| Mean stall in `sim` | Before | After |
|---|---|---|
| `peak.yaml --scale 0.25 --duration 120s`, seeds 2 and 3 | 1.88%, 2.13% | 1.85%, 2.03% |
| `faults.yaml` | 3.00% | 3.11% |

**Tests.** `TestTileUpgradesWhenTheKeyframeIsSlowOnItsUplink`, `TestTileKeepsItsLayerWhileASlowKeyframeForAnotherViewerArrives`.
