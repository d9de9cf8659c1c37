# Joins to one large room disconnected the clients of other rooms

**Found by** an independent tester (a model).

**Symptom.** 800 joins to a room of 1,500, through a gateway behind 20 Mbps, sent it 55 MB in 22 s. Other rooms' clients there reconnected 8 to 16 times.

**Cause.** Each join changes the room's snapshot, and the node sent a changed one whole and uncompressed, ahead of its heartbeat replies. A gateway also retained only one snapshot for each node, so any other room's join displaced it.

**Fix.** A gateway retains a snapshot for each large room, and gets only the difference. A whole one is compressed. The script now sends 3 MB, without a reconnection or an `ownerDown`. See [bounded-work.md](../bounded-work.md).

**Tests.** `TestJoinsToALargeRoomSendEachGatewayItsRosterOnce`, `TestSnapshotEditsRebuildTheRosterAndGrowOnlyWithTheChanges`.
