# A member who joined during a takeover received earlier data messages

**Found by** an independent tester (a model).

**Symptom.** 9 of 1,600 guests who joined during a drain received the room's history.

**Cause.** Their joins committed after the last replication. The new owner loaded them from the store, with no index before which messages are not theirs.

**Fix.** Such a member starts after the inherited log. A join is replicated with the next message at the latest, so every inherited message precedes a join that the standby lacks.
Stamping messages with the roster version was rejected: a new owner accepts messages before it has loaded the latest version.

**Cost.** None.

**Test.** `TestMemberWhoseJoinWasNotReplicatedGetsNoEarlierMessage` in `internal/sfu/control`.
