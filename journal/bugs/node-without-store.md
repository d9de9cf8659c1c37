# One node without a path to the store blocked joins everywhere

**Found by** independent testers (models). Half of all new meetings could not start, and the node stayed ready. After a wipe it kept the restoration from ending.

**Cause.** A node that admits nobody is the least loaded, and nothing reported its failing transactions. A restoration waited without limit for a node with unwritten copies.

**Fix.** A node reports failing transactions, and gateways ask it last and do not ask it twice in a row. Once a peer has reached the store for 3 s meanwhile, the node is not ready and moves its rooms.
During a restoration it gives its copies to a peer, which writes them, so that the limit of 30 s loses nothing.

Moving rooms on the node's own failures was rejected: an outage of the store must move nothing.

**A wrong guess.** During a restoration healthy peers make no store calls, so none could prove that it reached the store. They now probe it.

**Cost.** A node probes a failing store up to five times a second. Joins to its rooms wait about 10 s, and a room without a standby rejoins.

**Tests.** `TestNodeWithoutStoreGivesUpItsRooms`, `TestRoomWithoutStandbyLeavesNodeWithoutStore`, `TestNodeWithoutStorePassesOnTheOnlyCopy` and `TestStoreOutageMovesNoRoom`.
