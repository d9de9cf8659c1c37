# Heavy random loss is taken for a policer

**Found by** the work on [sending by deadline](deadline-sending.md#heavy-random-loss-is-no-policer) at a0b6490.
In `sim`, on links of 20 Mbps with 30% loss each way, stall is 2.2%. With 45% it is 51%, and the estimate is 99% too low.

**Cause.** [Loss well above 15%](bug-estimate-falls-on-brief-loss.md) cuts the estimate to the delivered rate, and each cut leads to the next.

**Still open.** Commit a0b6490 made each cut of a downlink a trial. That failed on uplinks, and was not tried in the product. A node that causes such loss [gives up its rooms](bug-media-fault.md).

**Test.** `TestHeavyRandomLossDoesNotStopVideoOnAFastLink` is expected to fail.
