# A running store member served records that its disk had altered

**Found by** the author of the store's checksums (a model), by reading. After one flipped bit in a running member's database, a read returned the key `rdcord-key` for `record-key`. An owner would have written such a record back over the intact copies.

**Cause.** The checksums were compared only at a recovery and before an admission.

**Fix.** The member already keeps each key's CRC from a watch. It now keeps the revision too, and compares every record of every reply. A record that has been overwritten since the read is looked up in etcd's index, which is in memory.
On a mismatch the member fails all requests, stops, and copies the database from the leader. A scan every 30 s finds the records that nobody reads.

| Option | Verdict |
|---|---|
| The scan alone | Rejected: wrong answers until it runs. |
| Reading from two members | Rejected: it doubles each read, and fails with one member down in a store of two running ones. |
| etcd's corruption alarm | Rejected: it is periodic too, and stops writes on every member. |

**What remains.** etcd applies a write's condition on each member by itself, with no hook. A member whose copy of a compared record is damaged skips that write. It then gives old answers for other keys, until that record is read or the scan runs.

**Cost.** One CRC and one map lookup for each record that is read, 12 more bytes of memory for each key, and the scan. 24 clients that wrote, deleted and read 40 keys for 75 s, about 120,000 transactions, caused no false alarm.

**Test.** `TestRunningMemberServesNoAlteredRecord`.
