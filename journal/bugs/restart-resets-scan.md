# Each restart of a node began its scan again, so revocations had no copy for minutes

**Found by** an independent tester (a model), with real processes. All four nodes were killed, one restarted again 30 s later, and every store disk was wiped 40 s after that. 78 of 400 ended rooms with revocations were gone.

**Cause.** Only the scan loads such a room after all of its holders have exited. A process began at step 1 of 12, so a node that ran for under a minute never reached the end of its share. The orphans there were not adopted either.

**Fix.** `loadShare` loads the whole share once, 5 s after the node's start, and repeats what a failure of the store interrupts. The scan's first step follows from the wall clock.

| Option | Verdict |
|---|---|
| The wall clock alone | Rejected without a run. The steps of the node's downtime, and those that fail, still wait for another minute. |
| A complete scan at the start | Rejected without a run. After a power loss it would adopt every room 5 s after the start, and so shorten the time that the clients have to return. |

**Cost.** Each start reads the headers of the node's share once more, in 12 reads, and then its ended rooms with revocations, one at a time. A node that ran for under a minute used to load only a part of them.

**Not prevented.** The rooms have no copy for the first 5 s or more, and only one for up to 2 s after that. The share of a node that does not return waits for the ordinary scan, as does a room that was not yet released.

**Tests.** `TestRevocationsHaveCopiesSoonAfterAllNodesRestart`, `TestRevocationsHaveCopiesAlthoughANodeRestartsDuringItsFirstScan` and `TestScanAdoptsEveryOrphanAlthoughANodeKeepsRestarting`.

## The tester's random fault run

That run of 35 minutes killed all nodes 10 times, and wiped or rolled back every store disk 21 times. Its record was traced afterwards.

| Finding | Cause | Evidence |
|---|---|---|
| 14 revoked tokens were admitted | This bug, and the documented minute without a copy | A replay of the logged starts, failed scans and faults against each room's bucket loses 15 of the 59 rooms: 5 in a wipe 34 s after all nodes were killed, and 10 in wipes after 81 to 211 s. With the fix it loses none. The record names only 4 of the 14 rooms, and the replay has 3 of them. The fourth had one step 0.1 s before its node was killed, and one just after a partition. |
| 14 members left twice, with 6 wrong room events | The README's first known issue | Each of the 8 rooms was occupied when the disks were copied. It ended, all nodes were killed, and the disks were rolled back to that copy. Only rooms with revocations are loaded again. Three rooms had three members, and give two mismatches each. |
| 18 webhook versions were in no read | The same issue, and the checker | 10 are the second timeouts of those members. 8 are correct timeouts of abandoned members, whose rooms were deleted or wiped before the checker's only read. The record has no webhooks, so these counts are inferred from the clients' messages and the nodes' logs. |
