# A screen share kept tiles paused on a slow link

**Found by** the fault search, as three misses of promise 3. A trace of the allocation showed two causes, neither in the estimator.

| Schedules | Cause | Fix |
|---|---|---|
| `paused-tile-after-brief-isolation.yaml`, `paused-tile-after-two-faults.yaml` | A tile with one frame rate needs less margin. The allocator recognized it by equal costs, but these are averages that start unequal with each share and each takeover. So a screen of 222 kbps paused a camera of 30 kbps at an estimate of 424 kbps, with or without a fault | Base frames of 90% of the cost count as one frame rate |
| `slow-downlink-after-long-isolation.yaml` | A tile keeps the reason `sender` until it has a recent picture, and with that reason it did not cap the screen's encoder. The screen filled a link of 300 kbps, so no picture was recent and the pause did not end | A tile that has a target layer caps the encoder, whatever its last reason |

**Not kept.** Ending a screen's pause at a frame age of 800 ms instead of 200 ms also passed the third schedule, but left the link full.

**Cost.** On 3,000 extended schedules, together with [the wait for a cut-off owner](two-owners-exceed-the-estimate.md), stall went from 4.6 to 4.4% at the same quality.

**Still open.** Other schedules miss promise 3 at about the same rate: two of those 3,000 before and three after, apart from losses of the store. The new one has [since been fixed](stopped-tile-waits-for-reserved-request.md). `new-sessions-overrun-slow-uplinks.yaml` already passed, by its timing, and was not examined.

**Tests.** `TestScreenWithNearlyEqualCostsLeavesRoomForACamera`, and the three schedules in `internal/testbed/search/testdata`.
