# While the store was down, a move for one client used up a failover

**Found by** an independent tester (a model), as a regression of [an earlier fix](one-client-cannot-reach-owner.md). The store was down, and one member lost its path to the owner, so the room moved.
With two nodes, the next crash then stopped everyone's audio beside the healthy first owner. With three nodes, the second did.

**Cause.** The move checked that its target was not isolated from the store, but not that the store was up. The old owner becomes a standby only through a write.

**Fix.** The room does not move for one client while the owner's transactions have recently failed. It moves once the store is back.
In the tester's script, the longest audio gap of the others is now 81 ms with three nodes and 102 ms with two, in one run each.

**Cost.** That client has no media until the store returns or the room fails over.

**Limits.** An idle node samples the store every 5 s. An outage that begins in those last seconds does not prevent the move, as with any other planned move.

**Test.** `TestRoomMovesForOneClientOnlyWhileTheStoreIsUp`, which failed before the fix.
