# A false takeover blocked a room's joins for the whole partition

**Found by** an independent tester (a model); see [the first entry](minority-takes-room.md).

**Why the takeover stays.** Compare a reset partition around one zone with the death of the other two. The standby gets the same inputs in both: closed connections, no store, and clients that answer its checks.
Only the clients know whether media still flows. They report a silence after 300 ms, and perhaps at no gateway on the standby's side. Waiting for that [was tried](no-takeover-without-store.md), and lost real failovers.

**Fix.** The side with the store takes the call back. Its owner claims a new epoch, which also defeats the standby's later claim, and the clients rejoin.

| Option | Verdict |
|---|---|
| Take back whichever clients are attached | It splits the call if one reaches only the standby's gateway |
| Take them back only if all happen to be attached | Built first. On real processes they had all moved to the standby's gateway within a second. |
| Every standby that cannot claim sends its clients away | It would cut signalling after real failures too |
| **The owner marks the resume tokens, and a standby that sees one sends its clients away once** | Chosen. The clients carry the only evidence that crosses the partition. |

The mark first required a store without recent failures. The owner's own store member had been in the zone that was cut off, so it was never set.

Two related faults came from the random search. A standby on the old owner's side took the clients from the rightful successor; it now needs the store if a gateway has just been lost.
A client that had followed a standby answered the old owner's ICE restart, and stayed without media; an inherited session whose path is lost is now replaced after 10 s.

**Cost.** Joins wait about 8 s, and every member rejoins once. If one client cannot reach the owner's gateways, all lose signalling for 4 s and the room stays as before.
The same holds if no client was attached at the owner's side, without that loss. The resume token has one more claim.

**Tests.** `TestCallReturnsToTheSideWithTheStoreAfterAFalseTakeover`, `TestOwnerWithTheStoreTakesBackClientsThatReachItsGateways` and `TestNewcomerAtStartOfAmbiguousPartitionJoinsTheCall` in `internal/sfu/control`.
