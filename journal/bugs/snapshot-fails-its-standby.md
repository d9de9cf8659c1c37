# A large room's snapshot failed its own standby

**Found by** a review (a model).

**How it showed.** With 3,000 members and 8 Mbps between nodes, one killed standby caused 19 drops in 30 s.

**Cause.** The heartbeats waited behind the snapshot.

**Fix.** [Pages and a window](../replication-window.md).

**Test.** `TestSnapshotOfALargeRoomDelaysNoHeartbeatOnASlowLink` and `TestSnapshotsOfManyRoomsDelayNoHeartbeatOnSlowLinks`.
