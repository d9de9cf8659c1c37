# A swinging link is sent under 90% of its estimate (open)

**Found by** `TestLimitedLinkIsSentAtLeastNineTenthsOfItsEstimate` (K40).

**Attempts, none kept.** Means of 12 seeds of the test's scenario, in percent:

| Variant | Windows under 90% | Stall | Quality |
|---|---|---|---|
| Present | 7.3 | 0.049 | 64.2 |
| The fill makes up for 800 ms of unused time, not 150 | 6.5 | 0.056 | 63.5 |
| Padding when no packet can be duplicated, also without video | 7.3 | 0.043 | 64.0 |
| The fill continues until the estimate is 1.5 times the demand | 4.0 | 0.111 | 63.9 |
| All three | 3.5 | 0.086 | 63.3 |

Nearly half of those windows contain a time in which the demand was met. Filling it adds bytes that no picture needs, and about doubles the stall, probably because the next collapse finds a fuller link. No variant raises quality or reaches zero. The remainder was not traced; the README's explanation is the draining of a queue.
