# A Go sender with small layers did not regain its top layer

**Found by** an independent tester (a model). With layers of 40, 100 and 300 kbps, one fall of the uplink to 400 kbps left every viewer without the top layer 90 s later.
That was a regression of [an earlier fix](go-sender-overruns-uplink.md). With 60, 150 and 500 kbps, commit 7f5a4ee has it too, in 3 of 4 cases.

**Cause.** The node budgets each layer at its default bitrate, and restarts the top one at an estimate of about 2 Mbps. Its estimate rises to at most four times what arrives, and two small layers deliver too little.
Before that fix, a node's cap replaced a lower `MaxBitrate`, and so raised what arrived.

**Fix.** While a camera layer is off and the REMB leaves no budget for it, the sender pads its smaller layers up to what the node has budgeted for them, for 0.5 s of every 5 s. Its own estimator probes for that rate too.
Synthetic clients, browsers, nodes and senders with the default bitrates are unchanged.

| Virtual time: 48 recoveries to 3 or 8 Mbps, with six sets of layers and 0 or 4% loss | Top layer absent after 64 s |
|---|---|
| Before | 21 |
| Padding | 6, all with 20, 50 and 150 kbps |
| Padding, and probes for its rate | 0 |

In 48 cases on links that stay at 400 to 1,500 kbps, no gap between pictures exceeds 100 ms. In the tester's script, 0 of 16 viewers now lack the top layer, against 8; it returns after 16 to 20 s.

**Cost.** On an uplink that stays weak, the padding averages up to about 55 kbps.

**Still open.** On a weak uplink the node stops a small upper layer that would fit. It would have to budget measured bitrates, which changes the steering of every browser. `TestSmallLayersThatFitAWeakUplinkAreSent` is the expected failure.

**Test.** `TestTopOfSmallLayersReturnsAfterACollapse`, which failed before the fix.
