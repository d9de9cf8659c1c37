# Clients restart ICE when all of a node's round trips rise (open)

**Found by** an independent tester (a model), with Chromium and Firefox as a node's only call. A step from 40 to 250 ms caused one ICE restart each, and a step to 650 ms three and five.

**Cause.** The estimator's delay baseline is the minimum of 10 s. Until it follows, the added delay counts as a queue. Over 80 ms, `recordDelivery` ends each client's clean run, so the
[delivery term](../watermarks.md) ends and the video watermark stops. The simulator shows the same, with `recovery-timeout` 2.6 s after the step. One unchanged client prevents it.

**Attempt.** The condition on the queue was removed, which leaves those on loss and on the estimate.

| Simulation | With the condition | Without it |
|---|---|---|
| Rejoins of a pair after steps of 210, 310 and 610 ms | 2, 2 and 3 | 0 |
| Misses of promise 3 in 3,000 extended schedules, from seed 1 | 0 | 0 |
| Every downlink falls from 8 Mbps to 300 to 1,200 kbps, with queues of 0.3 to 4 s. Of 180 receivers, 20 have a video gap of over 3 s. Those without a rejoin by then: | 5 | 11 |

The search has no action that limits a node's rate, so its result does not cover the fault for which the condition exists. The last row models that fault as a limit with a queue for each flow.
The checker does not count it as a server's fault, so the row compares gaps, and is not a verdict on the promise.

**Not fixed.** The change would trade an ICE restart that keeps the session for missing rejoins under a limit on the node's network.

**Tests.** `TestRoundTripStepOfAllClientsCausesNoRejoin`, marked as an expected failure, and `TestRoundTripStepOfOneClientCausesNoRejoin`.
