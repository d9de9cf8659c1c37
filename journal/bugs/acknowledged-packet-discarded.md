# Video froze for 3 s after Chromium's own outage

**Found by** an independent tester (a model): after 7 of 20 outages of 6 to 9 s, a tile showed a few frames, froze for 3 s, and the SDK asked for another ICE restart.

**Cause.** After such an outage Chromium selects the standbys' pairs in turn, and the SDK applies their SSRCs. The browser then acknowledges the owner's packets in its transport feedback, but discards them.
It sent 100 NACKs, and the node ignores a NACK of an acknowledged packet. Only the browser's own PLI, after 3 s, ended the freeze.

**Fix.** A NACK of an acknowledged packet that later frames need counts as a PLI, once the packet is two round trips and 200 ms old. A younger one may only have been reordered.
Ignoring a selected standby was rejected: the selection is the only sign of a takeover while no gateway is reachable.

**Result.** None of 16 outages in the tester's script ended in that freeze.

**Open.** On saturated cores, 1 of 16 further outages did: Chromium decoded one keyframe, and then sent no NACK. We did not find out why.
An attempt at a test used outages of 7 s beside three busy loops on two cores. None of 10 ended in a freeze of 3 s; the longest gap was 1.9 s. With signalling left up, each of 10 more got a new session instead. So this case has no test.

**Cost.** A keyframe request, within the sender's limits.

**Test.** `TestNACKOfAcknowledgedPacketsRequestsAKeyframeUnlessItIsReordered`.
