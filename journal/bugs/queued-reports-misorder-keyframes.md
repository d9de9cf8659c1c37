# Queued first reports took a tile back by up to three frames

**Found by** `TestRollingRestartUnderLoadKeepsEveryPromise`, once, with its processes paused at random for up to 250 ms. A sweep of the forwarder, with such pauses of a sender's uplink in its first 1.5 s, gave the same sequence of frames, and a second cause.

**Cause.** A first sender report that has queued raises every capture time of its layer. Arrival times, the first guess, were right.

1. An upper layer stopped before its first report. The lowest layer's cached keyframe, raised by its report, seemed newer than the upper layer's last frame. Only arriving keyframes were paired across such clocks.
2. Both layers had reports. The sent frame's time was limited to its arrival, and the arriving keyframe's was not.

**Fix.** A cached keyframe whose layer has a report is refused if the pairing and the arrivals of its layer's keyframes both show it to be older. Two layers with reports are compared by those alone, so the delay cancels. A difference of over 1 s counts as a change of the sender's clock.

| 12,000 seeds of the sweep, which was tuned on | Seeds with a rewind | Mean time in gaps over 300 ms |
|---|---|---|
| Before | 60 | 175.8 ms |
| Pair every cached keyframe (rejected) | 0 | 203.8 ms |
| Pair only one with a report (rejected) | 0 | 176.2 ms |
| **Pair it, and require the arrivals to agree** | 0 | 176.0 ms |

Pairing takes a newer keyframe for an older one when the upper layer has stopped between them, which explains the second row. The third still refused four good keyframes in `TestSuddenOverloadOfEveryNodeCostsNoAudio`, which then failed. That test is sensitive to any change: without this fix, 3 of 12 seeds exceed its limit of 1% of audio loss. The first picture is at 122.4 ms in each. `peak.yaml --scale 0.1 --duration 40s` prints the same report.

**Limit.** Before any report, a cached keyframe is still ordered by fastest arrivals. That is wrong if every packet of the lowest layer was slower than the upper layer's, although it is sent first. A report's delay is also underestimated if every recent keyframe of the layer was late. The sweep has no loss, and did not show it.

**Tests.** `TestUplinkPausesAfterAJoinRewindNoTile`, which is the sweep with seven of its seeds, and `TestQueuedReportsKeepTheOrderOfTwoLayers`.
