# A member that could not recover the store was selected for ever

**Found by** an independent tester (a model). After a kill of three members with 40 MB of data, the selected one had 160 MiB free. It wrote the merged database,
etcd ended the process for lack of space, and after each restart it was selected again. 7f5a4ee, which writes no copy, recovered.
A learner without space for the snapshot logged only that it had not caught up. The same loop for a hung disk and for any exit was found by reading.

**Cause.** The test for free space came before the copy. The plan knew only of errors that a member had lived to publish, and a write that hangs returns none.

| Failure | Fix |
|---|---|
| Too little space | The test is repeated after the copy, which is removed if it fails. A member that sees a leader also requires the size of its database. |
| Any exit or failed start | A member counts each recovery on disk before it begins, and clears the count when it serves. The plan selects among the members with the least count. |
| A hung disk | A waiting member's writes run in a goroutine. It reports the disk as unwritable once the probe has hung for 3 s, and abandons a start after 30 s. |

Excluding a failed member for 5 s was not enough: an exit forgets it, and two failing members of five alternate once a merge takes longer.
A failed merge is not counted, because every member would read the same sources. Abandoning a start after 3 s was rejected, because the copy of a large database can delay the probe that long.

**Limits.** A member whose disk hangs once its etcd runs, or whose reads hang, is like an absent one: it cannot prove that its log is final, so the others wait.
While a member runs 7f5a4ee, all must select by that release's rule.

**Cost.** One more sync a second while a member waits. The data directory can have a file `recoveries`, which earlier releases ignore.
A store of one member needs 128 MB plus its database free to restart, where 7f5a4ee needed no space for a copy.

**Tests.** `TestGenerationThatLeavesNoSpaceForEtcdIsRemoved` and `TestMemberWithoutSpaceForTheDatabaseStaysOutAndNamesItsDisk`, which need root,
`TestMemberThatExitsDuringRecoveryIsNotSelectedAgain`, `TestMemberWithAHungDiskIsNotSelectedToRecover` and `TestStartOnAHungDiskIsAbandoned`.
