# A room was claimed from the standby that had just taken it

**Found by** the runs on separate machines: finding 10 of [those with 178 nodes](../scale-regions.md), and 40 rooms of the run with 400. A model traced it in their logs.

**How it showed.** 4 to 13 s after the loss of a region, a node logged `room recovered without its standby`. The standby, which had served the room since the first second, then yielded, and every client needed a new session.

**Cause.** The claim was still waiting for the store, so a lookup read the old header and queried its holders. In 39 of the 40 cases the resolver was 200 ms from that standby, and several rooms of one pair failed together.
That points to a new connection that outlasted the query's timeout; the logs do not time the handshake. In one more case, without any fault, an idle connection had closed 0.3 s earlier, which counts as a denial.

**Fix.** The query also goes through the asking gateway, which is connected to every node. A holder counts as lost only if both paths fail. [Fewer lookups](resume-waits-for-the-claim.md) start, too.

**Cost.** Four more small messages for each holder, in a lookup of a room that has holders. After a crash of all three, the claim waits for one round trip to the gateway.

**Test.** `TestResolverWithoutAConnectionToTheHoldersClaimsNoLiveRoom`. The run was not repeated.
