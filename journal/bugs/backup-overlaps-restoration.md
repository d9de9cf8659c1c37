# A backup that overlapped a wipe saved a half-restored store

**Found by** an independent tester (a model): "Saved 62 keys" and status 0, with none of four live rooms, in 5 of 66 wipes under load.

**Cause.** `backup` decided in three transactions that the cluster was drained, and saved the store in a fourth. It saw no node, and then a header that a node had just written back.

**Fix.** One snapshot is both checked and saved. It is refused if it has the `restoration` key or an incomplete header, with or without a gateway's confirmation.
A store without nodes needs no confirmation only if its revision has not changed for 2 s, since another disk may have appeared during that wait.
Checking the `restoration` key alone was rejected: a restoration can end before the nodes have registered again, while a room is still awaited.

**Cost.** A confirmed backup reads the whole store twice. That of a drained cluster can take 4 s longer.

**Tests.** `TestBackupThatOverlapsWipeIsCompleteOrFails` and `TestBackupWaitsForRoomThatIsBeingWrittenBack`.
