# Heavy random loss is taken for a policer

**Found by** the work on [sending by deadline](../deadline-sending.md#heavy-random-loss-is-no-policer) at a0b6490.
In `sim`, on links of 20 Mbps with 30% loss each way, stall is 2.2%. With 45% it is 51%, and the estimate is 99% too low.

**Cause.** [Loss well above 15%](estimate-falls-on-brief-loss.md) cuts the estimate to the delivered rate, and each cut leads to the next.

**Still open.** Commit a0b6490 made each cut of a downlink a trial. That failed on uplinks, and was not tried in the product. A node that causes such loss [gives up its rooms](media-fault.md).

**Second attempt, not kept.** In both directions, loss counted as random once it kept its share while the delivered rate fell by 30%. The estimate then recovered, but a swinging policer stalled more.

| Mean stall in `sim` | Present | With that trial | With no cut for loss at all |
|---|---|---|---|
| The test's scenario, 60 seeds | 63% | 59% | 47% |
| The same for 120 s, 12 seeds | 32% | 26% | 22% |
| Swinging policers in both directions, 48 seeds | 6.0% | 6.7% | not measured |

So no change to those cuts reaches the test's 20%. Signalling crosses the same loss, and in one trace a member had no session for 15 s of the 20.

**Third attempt, not kept.** Duplicating every base packet of a sharp stream left the mean stall at 42% on 12 seeds. The time goes elsewhere. Counted from the start of the run, the median member has its join's answer after 2.2 s, its media path after 4.7 s, and its first picture after 5.2 s. Of 96 members, 3 never had a path. The first two steps wait for TCP's retransmission timeouts, which no change to forwarding shortens. Signalling over UDP would be a new protocol.

**Test.** `TestHeavyRandomLossDoesNotStopVideoOnAFastLink` is expected to fail.
