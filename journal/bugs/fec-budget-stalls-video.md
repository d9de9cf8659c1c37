# The Go SDK's FEC budget stalled video on a lossy uplink

**Found by** an independent reviewer (a model). It was a regression of [the fix for a restarting screen layer](upper-screen-layer-restarts-repeatedly.md), and was never released.

**How it showed.** A camera without temporal layers has an uplink of 4.5 to 5.25 Mbps, with 4% loss and a round trip of 160 ms. Its viewers stalled for 7.5% of the time, against 0.7% before that fix. A screen did likewise at about 3 Mbps.

**Cause.** `repairBudget` allowed only 80% of the node's estimate, less the layers. FEC that the link had room for was not sent, so frames waited for retransmissions. It also limited cameras, which never had the restarts.

**Fix.** Only a screen's FEC is limited, to 90% of the estimate less audio and the layers.

| Virtual time: a screen at 6% loss and a round trip of 200 ms | Mean stall at 2.75 to 3.4 Mbps | Most key pictures a minute, at 1.65 to 3.4 Mbps |
|---|---|---|
| No limit | 0.8% | 145 |
| 80% | 4.0% | 0 |
| 85% | 2.9% | 0 |
| 90% (kept) | 0.9% | 0 |
| 95% | 1.1% | 0, but 4 at 4% loss |
| 100% | 0.7% | 6, and 13 at 4% loss |

A camera's figures equal those without a limit in all 24 cases. The reviewer's script now measures 0.9% on real processes.

**Cost.** On a lossy uplink, a screen sends more FEC, by up to 10% of the estimate. A camera sends as much as it did without a limit.

**Open.** On real processes, a screen at 3.0 to 3.4 Mbps, 6% loss and 200 ms has gaps over 250 ms for 3 to 8% of the time, in one run of each rate. That was 10 to 20% at a limit of 80%, and is about 1% without a limit.
No gap reached 1 s. A higher limit brings back the restarts. `TestScreenWithLimitedFECRarelyStalls` is the expected failure.

**Unchanged.** At 6% loss and 200 ms, a screen at some rates under 3 Mbps and a camera under 4.5 Mbps stall for about 20% of the time, with any limit or none.

**Test.** `TestFECIsNotLimitedOnAnUplinkWithRoomForIt`, which failed for both sources before the fix.
