# A room that commit 7f5a4ee has deleted restarts at version 1 (open)

**Found by** an independent tester (a model). One node of four stayed on that commit for 12 minutes. After the upgrade, 18 of 60 reused names posted versions 1 and 2 again.

**Cause.** That commit deletes a room without [raising its bucket's floor](recreated-room-repeats-numbers.md), so the store has no record of its versions.

**Not fixed.** These options were rejected by reading the code; none was built.

| Option | Verdict |
|---|---|
| Raise every bucket's floor once all nodes are upgraded | A bucket's floor also proves a deletion. After a rollback of the store, a room that a node still holds could count as deleted. |
| Raise the loss floor or the backup floor then | They also make stored rooms skip versions, and decide which evidence proves a loss. |
| A new floor from the clock | It changes the store's format, and nodes of commit 7f5a4ee ignore it while they run. |

**Test.** `TestRoomDeletedByCommit7f5a4eeContinuesItsVersions`, marked as an expected failure.
