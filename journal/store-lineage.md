> Commit a0b6490 has the code of this entry. That code is not in the product.

# Recovering the store by lineage

## Problem

After an outage of every member, the store continued from the log with the highest Raft term and index (store-recovery.md).
Two things were wrong with that.

- Terms and indexes start again after a wipe or a restore. One directory copied before a wipe overrode two intact ones.
- The chosen member had to start etcd on its own files. With a corrupt database or a full disk it crashed, and was chosen again.

## Ordering two logs

| Option | Verdict |
|---|---|
| Stamp each new store with the wall time, and take the latest | Not built. One wrong clock silently picks the old data. |
| A counter of restarts | Not built. A wipe destroys the counter too. |
| A random ID for each new store, and a majority vote | Not enough: a rollback of every disk forks the history under one ID. |
| A list of branches with their fork positions, and a majority vote | 81 of 200 model schedules lose data: two old copies outvote the only current disk. |
| The same, and the hosts' wall clocks may veto the majority | 48 of 200 fail, in schedules that step every clock. |
| **The same, with the boot ID and uptime where the host has not rebooted** | Chosen. 0 of 2,000. The old rule fails 181 of 200. |

Every member is present at a recovery, so a branch records every host's clock, and each clock is compared only with itself. Skew
has no effect. The clocks never choose a history: they can only stop the store. A wrong choice needs a majority of old copies
*and* a majority of hosts that rebooted with their clocks set back.

Keeping the lineage inside etcd's database would have carried it through members of the previous release. It is in a file
of its own instead, because it is needed most when the database is corrupt.

## Bad disks

| Option | Verdict |
|---|---|
| Skip a member that cannot start, and use the next best log | Not built. If the second disk is stale and the third lagged, the bad disk holds the only copy of acknowledged writes. |
| Stop whenever the best log is on a bad disk | Not built. After a power loss under load the leader's log is usually a few entries longer, so this would stop the common case. |
| **A writable member fetches every readable part and writes a new directory** | Chosen. |

The new directory joins the longest write-ahead log to any database that it continues. That replaced etcd's `ForceNewCluster`,
the repair of the commit index, the rule that ignored learners' logs and the update of a moved member's address.

bbolt has no checksums, and its own check panics in a goroutine that no caller can recover. So the member decodes every record
itself, and the databases are compared with each other at a common revision. Without that comparison, one altered value on the
chosen disk would have been copied over two intact ones.

The merge costs time and memory, because one member holds every member's database at once. With a database of 465 MB, a power loss under
writes took 16.9 s to return to three voters, against 8.3 s before (one run each, at the same time on a busy machine). With a small one it takes about a second.

## The search

`TestStoreRecoverySearch` runs three real processes. Each round takes copies, may let a member lag, kills all, and then empties, replaces,
damages (in seven ways) or fills each disk. It restarts the members in a random order and crashes some again.
The store must serve exactly the keys of the disk that was written last, or stop with a true cause while under two members are intact.

    go test ./test/process -run RecoverySearch -recovery-seeds 60 -recovery-rounds 12 -parallel 6 -timeout 1h

| Binary | Seeds of 12 rounds | Result |
|---|---|---|
| 7f5a4ee | 1 to 10 | All 10 fail: 3 serve the wrong keys, and 7 never start. |
| This design | 1 to 10, 100 to 139 | 3 fail in the same way, described below. |
| This design, with that case not judged | 200 to 259 | All pass. Of 861 starts, 725 served (5 not judged), 78 stopped as diverged, 34 as unreadable and 24 as unwritable. |

In the three failures, two disks were empty and the keys in the third one's database had been altered without breaking its structure.
The store served them. Only checksums on every value could reveal that, and the previous release could not read such values. That guess was wrong; see Checksums below.

A full disk in the search is a limit on file size; a really full file system and a read-only one were each tried once. The processes share one host's clock, so skew, steps and reboots are searched in
`recovery.TestPlansUnderRandomDisksAndClocks`, on the same decision code.

Directories of the previous release have no lineage until their first recovery. If their entries contradict each other the store stops.
The same holds for a store that was upgraded while it ran. If they no longer overlap, the higher term and index at first still won, so one copy from before a wipe could override two intact disks.
The cluster ID cannot tell them apart, because 7f5a4ee derives it from the addresses. Starting a branch in a running store would need an agreement in two phases, and was not built.
Instead the store now stops unless most members' logs reach the first entry of the chosen one. That entry was committed, so intact disks always pass. Two old copies can still override one current disk.

## Checksums

| Option | Verdict |
|---|---|
| A checksum inside each value | Not built. It misses lost records, and writes compare values verbatim. |
| etcd's own hash of the database, every few seconds | Not built. Each one reads the whole database. |
| **A sum of the live records' CRCs, kept up to date from a watch and saved beside the database** | Chosen. The format of the data does not change. |

A member saves the sum with its revision every 50 ms, without a sync. A database that disagrees counts as damaged, like one that cannot be decoded.
In three alternate runs of `BenchmarkRosterJoins` on a busy machine, the store spent 285 to 305 µs a join with checksums, and 255 to 324 without.
The search judges every case again. Seeds 100 to 139 pass: of 576 starts, 480 served, 51 stopped as diverged, 27 as unreadable and 18 as unwritable.

## Distant zones

With 250 ms between members the store never formed: each state poll had 500 ms, less than a TLS connection needs. A poll now gives up after 500 ms and two
round trips, but its request runs on for 3 s, which completes the connection and measures the round trip. The election timeout adds three round trips,
and a client's deadline adds twice the latency of its probes. Each measurement is the least of the last three, so a stall does not lengthen a timeout.

| Three members 250 ms apart, on a busy machine | 7f5a4ee | Now |
|---|---|---|
| Cold start to three voters | Not within 90 s | 11.8 to 13.0 s in five runs |
| First write after the leader is paused | not reached | 2.7 to 3.6 s |

etcd fixes its election timeout when it starts, so a member keeps the one that it measured while it waited.
At 600 ms, one run took 26 s and 17 s.
