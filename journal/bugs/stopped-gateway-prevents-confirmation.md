# After new nodes had recovered a room, its ends answered 503 for a day

**Found by** an independent tester (a model), as a cost of [an earlier fix](restarted-owner-forgets-partition.md). Every node was killed, and two members closed their clients. An unused gateway was then stopped with `SIGTERM`, and nodes started at new addresses.
The end of a later meeting in that room took effect and answered 503, in 3 of 3 runs. Commit 7f5a4ee answers 200.

**Cause.** The remaining gateway passes the dead nodes' last lists of gateways to the new nodes. These find a gateway missing together with every holder, which is the sign of a partition. No node ran that could have seen it stop later.

**Not fixed.** The new nodes have the same inputs if a proxy has cut off the old nodes and that gateway, with the two members, whose call continues.

| Option | Verdict |
|---|---|
| Omit the lists of nodes whose connections closed in an orderly way | Tried. It fixes this case in virtual time, and answers 200 in that partition. |
| A gateway records its exit in the store | Not built. It needs a new kind of key with an expiry, does not cover a crash, and a stopped gateway can restart beyond a partition. |
| Undo the earlier fix | Its bug was worse: a 200 while the member was still heard. The 503 claims nothing false, and the request takes effect. |

**Tests.** `TestEndIsConfirmedAtNewNodesAfterTheOldOnesAndAGatewayHaveExited` is the expected failure. `TestEndIsUnavailableAtNewNodesIfAProxyHasCutOffTheOldOnesWithAGateway` is the partition.
