# A client tried each gateway of its cut-off region

**Found by** a developer (a model), in [a partition between regions](cut-off-region-takes-sections.md).

**How it showed.** A member who had just joined lost over 4 s of audio. Each gateway of its region attached it to the old owner, which sent it away about 1.1 s later. With more than two gateways in a region, the rejoin would exceed its 5 s.

**Cause.** The SDKs rank gateways by distance, and took the next one after every refusal.

**Fix.** The two refusals that mean a partition have `cutOff`. Both SDKs then continue half a cycle further in their list, but never twice in a row, so they still reach every gateway.

Setting it only in the gateway's refusal was tried first. Most of these clients are sent away by the node, before the gateway knows of the partition.
Skipping after every `unavailable` was rejected on paper: each outage of the store would move clients to distant gateways.

**Results.** `sim`, 40 seeds of 20 rooms that span two regions, with joins until the partition:

| | Longest audio gap | Members over 3.15 s |
|---|---|---|
| Before | 4,226 ms | At least 24 |
| Only the gateway's refusal | 3,778 ms | 17 |
| Both refusals | 3,120 ms | 0 |

**Cost.** After a partition inside a region, a client can end up at another region's gateway, and stays there until it reconnects. Its media is not affected.

**Open.** Such a member still waits up to 1.6 s for the first refusal. `TestMemberWhoHasJustJoinedReturnsSoonInAPartitionBetweenRegions` remains an expected failure. Its limit is now 2 s and not 2.8 s, which only 6 members of those 40 runs still exceed.

**Tests.** `TestJoinAsksOnlyOneGatewayOfACutOffRegion`, `TestRefusalsOfACutOffRegionLeadHalfACycleOnAndReachEveryGateway`, and its counterpart in `gateway-probe.test.js`.
