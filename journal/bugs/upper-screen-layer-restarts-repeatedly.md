# A Go presenter's upper screen layer stopped and restarted repeatedly

**Found by** an independent tester (a model). Without random loss it was a regression: commit 7f5a4ee mostly stays on the lower layer on such a link. With random loss, that commit has it too.

**How it showed.** A Go sender shares a screen without a camera, on a steady uplink of 1.5 to 1.7 Mbps. Its viewer got 21 to 36 keyframes in 10 s, at about half the bitrate, and at times a stall of 0.3 to 1.3 s.
A sweep then showed that with 4% loss, at 1.6 to 2.4 Mbps, it recurred for as long as the share lasted. Chromium had [a related bug](chromium-fec-displaces-upper-screen-layer.md).

**Cause.** The node reports loss once 30% of its budget is spare, and the sender then adds FEC to base-layer frames for 10 s. Without temporal layers that is every frame, which doubles the bitrate and builds a queue.
While a queue drains, the REMB halves, and `allocateLayers` stops the upper layer. The REMB then doubles, and the layer restarts with a key picture.
A screen gets at most 80% of the budget, so the node saw room for FEC even while the uplink capped the screen, and it reported the loss of one queue overflow.

**Fix.** A `Room` limits its FEC by a token bucket, whose rate was [corrected later](fec-budget-stalls-video.md). A node reports no loss while the screen's share of the budget lacks room for FEC, unless the link has random loss.

Runs with over 15 key pictures in 10 s, of 124 in virtual time at 350 kbps to 5 Mbps, with each change alone:

| Change | Default layers, 4% loss | 600 and 2,500 kbps, no loss | Remark |
|---|---|---|---|
| None | 8 | 2 or 3 | Up to 91 key pictures in 10 s |
| FEC within the budget (kept) | 0 | 0 | Stall falls from 2.6 to 0.15% |
| No loss report for a tight screen, without random loss (kept) | 8 | not run | Ends the regression for the SDK of commit 7f5a4ee too, and a default screen's restarts behind a policer |
| The same on every link | 0 | 0 | Rejected: at a round trip of 250 ms and 4% loss, stall rose from 6 to 8% to 15 to 19% |
| A stopped layer waits 3 s | 0 | 0 | Rejected: the link stays overfilled, and stall stays at 2.8% |
| No loss report for 4 s after a trial | not run | not run | Rejected: 5 of 12 viewers of the old SDK still had it on real processes |

Viewers with over 15 keyframes in 10 s, of 12 on real processes:

| Node, SDK | Default layers, queue of 60 ms | 600 and 2,500 kbps, queue of 300 ms | Default layers, 4% loss |
|---|---|---|---|
| Commit 7f5a4ee | 0 | 1 | 7 |
| Before the fix | 7 | 7 | 9 |
| After | 0 | 0 | 0 |
| After, with the SDK of commit 7f5a4ee | 0 | 0 | 10 |

**Cost.** A Go sender has less FEC on a tight link. With layers of 600 and 2,500 kbps on a swinging link with 4% loss, stall rose from 0.9 to 1.5%.

**Open.** The SDK of commit 7f5a4ee still shows it under random loss, as does a synthetic client's screen, which models libwebrtc's FEC. `TestFECOfTheSDKOfCommit7f5a4eeFitsALossyUplink` is the expected failure.
Cameras never exceeded 15 key pictures in 10 s, but restart their layers [behind a policer](layers-restart-behind-a-policer.md).

**Tests.** `TestUpperScreenLayerDoesNotRestartRepeatedlyOnASteadyUplink`, `TestFECWithoutTemporalLayersFitsALossyUplink` and `TestQueueOverflowByAScreenDoesNotTurnOnFEC`. Each failed before the fix.
