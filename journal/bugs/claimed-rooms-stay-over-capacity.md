# The first node back after a power loss stayed over its capacity

**Found by** an independent tester (a model), with real processes. All three nodes of 100 were killed, and one returned 3 s before the others. A minute later they had [150 0 0] participants.

**Cause.** [`relocateRooms`](rolling-restart-overloads-node.md) moved only the rooms that the node had inherited as a standby. A room that is claimed without a replica bypasses admission too, but has no `takeoverTime`.

**Fix.** Those rooms move as well.

**Cost.** Each room that moves has the gap of a drain, some seconds after its rejoin.

**Not prevented.** The first node still claims every room, and moves only its excess, after 5 s or more.

**Test.** `TestNodeThatClaimsEveryRoomMovesItsExcess`.
