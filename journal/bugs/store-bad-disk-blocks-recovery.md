# One corrupt or full disk kept the store down

**Found by** an independent tester (a model). After a kill of all members, the one with a corrupt database or a full disk was chosen, failed to start, and was chosen again.

**Cause.** The member with the most advanced log had to start etcd on its own files.

| Option | Verdict |
|---|---|
| Skip that member and use the next log | Rejected. If another disk is stale, the bad one holds the only copy of acknowledged writes. |
| Wait whenever the best log is on a bad disk | Rejected. The leader's log is usually the longest, so this stops the common case. |
| **A member that can write merges the readable parts of all disks into a new directory** | Chosen, as in a0b6490. |

A member tests for the 128 MiB that etcd allocates before it offers to start, and serves its data from a full or read-only disk too.
If a log is unreadable and the readable disks do not intersect every majority, the store waits and names the file.

**Cost.** A recovery writes a new copy of the database. A single member whose data is unreadable waits, and no longer exits.

**Tests.** `TestOnlyCopyIsRecoveredFromABadDisk`, `TestUnreadableLogIsNotReplacedWithoutProof` and `TestStoreRecoverySearch`.
