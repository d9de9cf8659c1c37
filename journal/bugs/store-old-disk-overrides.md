# A disk from before a wipe or restore replaced the current ones

**Found by** an independent tester (a model). It copied one member's directory, wiped the store, let members join and leave,
killed every process and put the copy back. The store served the old roster and deleted both current disks, in 7 of 7 runs.

**Cause.** After an outage of every member, the store continued from the highest Raft term and index. Both start again
after a wipe, and are issued twice after a rollback.

## Telling histories apart

| Option | Verdict |
|---|---|
| The cluster ID | Not usable. 7f5a4ee derives it from an address, and a rollback keeps it. |
| A list of branches in a file beside each log, as in a0b6490 | Rejected. Disks of 7f5a4ee have none, nor has a store that was upgraded while it ran. There two old copies still beat one current disk. |
| **The Raft identities** | Chosen. Every release takes a random one at each start, and etcd keeps each removed ID for good. |

A log contains another if it lists the other's voters and is at least as long. That needs no new format, and survives a downgrade.

## Ordering histories that have diverged

Two current disks and one old one look the same as two old disks and one current one, so a majority alone proves nothing.
Each new generation saves the clocks of all members. For a disk of 7f5a4ee, etcd's request IDs give each member's start time.
Each host's clock is compared only with itself. A history prevails with two of three indications: a majority of the disks,
every host's wall clock, and the uptime of every host that has not rebooted. An uptime is never overruled. Otherwise the store waits.

| Planner, on 200 model schedules with skew, steps and reboots | Schedules that fail |
|---|---|
| Term and index, as 7f5a4ee | 176 |
| Identities, majority and wall clocks | 60 |
| Identities and all three indications | 0, and 0 of 2,000 |

A wrong choice still is possible: most disks are old copies, every host has rebooted, and every wall clock was set back by more
than the time between the histories. Nothing on the disks can show that. So the losing directory is renamed to `superseded-*`, not deleted.

## Replacing an absent member

An empty member at an absent one's address lets the store continue, although the absent disk may hold the only copy of a write.
Waiting was rejected: an empty disk is also what a wipe leaves, and the documented recovery of a survivor with two wiped members needs no command.
What can be done is done. The store logs an error when its disks do not intersect every majority. It records the position at which it ended each
voter, as the value of etcd's key for a removed member, which etcd never reads. A disk that returns with later entries is kept and reported.
Its writes are not merged; the nodes restore those that they hold. An external etcd with a stale disk stays outside our control.
`TestStoreDoesNotContinueWithoutAReplacedMembersWrites` marks this as open.

**Cost.** Histories that cannot be ordered need an operator. A kept directory takes space until it is deleted. While any member
runs 7f5a4ee, all must choose by its rule. A generation has one more file, `origin.json`, which earlier releases ignore.

**Tests.** `TestEveryMixOfDisksOfTheEarlierRelease` (125 mixes of real disks of 7f5a4ee), `TestPlansUnderRandomDisksAndClocks`,
`TestCopiesFromBeforeAWipeAreKeptAndNotServed`, `TestReturningDiskOfAReplacedMemberIsKept`, `TestStoresOfEarlierReleasesOpenWhole` and `TestStoreRecoverySearch`.
The last runs three real processes, whose disks it empties, replaces, damages in nine ways or fills, and which it restarts in a random order.

    go test ./test/process -run RecoverySearch -recovery-seeds 24 -recovery-rounds 10 -parallel 6 -timeout 1h

| Binary | Seeds of 10 rounds | Result |
|---|---|---|
| 7f5a4ee | 1 to 8 | All fail: one serves the wrong keys, six never start, and in one a member crashes. |
| Fixed | 1 to 24 | All pass. Of 274 starts, 240 served, 16 waited as unreadable, 14 as unwritable and 4 as diverged. |
