# A room's data history did not expire while the room kept moving

**Found by** an independent tester (a model).

**Symptom.** After a restart of the owner every 20 s, a message was replayed 106 s after it was sent. The documented history is 60 s.

**Cause.** A standby stamped each message with the time of its arrival, also when it was a copy of the history.

**Fix.** A replication carries each message's age. A timestamp was rejected, because the nodes' clocks may differ.

**Cost.** One more field between nodes. A copy from a node of the earlier release still restarts the 60 s.

**Test.** `TestHistoryExpiresOnTimeWhileItsRoomMoves` in `internal/sfu/control`.
