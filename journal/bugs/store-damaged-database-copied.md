# One flipped bit was copied over two intact databases

**Found by** two independent testers (models). After a power loss they flipped one bit in the database of the lowest address.
A member vanished from a roster, or was renamed, and both intact databases were deleted.

**Cause.** The store compared only the positions of the logs, and bbolt has no checksum on data pages. The other members copied the chosen database.
A running leader did the same to each member that restarted.

## Fix

| Option | Verdict |
|---|---|
| A checksum inside each value | Rejected. It misses lost records, and earlier releases could not read the values. |
| etcd's hash of the database, every few seconds | Rejected. Each one reads the whole database. |
| Only comparing the members' databases | Needed for disks of 7f5a4ee, but it cannot judge one copy, or two. |
| **That comparison, and a sum of the live records' CRCs, kept from a watch and saved every 50 ms** | Chosen, as in a0b6490. |

One member fetches the readable parts of every disk, and joins the longest log to a database that it continues. It prefers the
earliest of those that agree, since entries have CRCs. A leader verifies its own database before each admission, and stops if it is damaged.

A search that flips single bits in the disks of a power loss under writes found four holes in the first version of this.

| Flipped bit | Effect | Fix |
|---|---|---|
| The database's Raft index | Entries were applied twice. | A database's last record must not come from a later entry, and another's next record must. |
| The type of a log record, which its CRC does not cover | Raft's state read as an entry with a huge term, which made a shortened log the most advanced. | Terms are checked. |
| A page ID or size in an inline bucket | bbolt crashed Go's garbage collector, or copied gigabytes for 20 s. | The file is read by a reader of our own with bounds checks. |
| The element count of the last page (foreseen) | The last records vanish while the index stays. | A checkpoint has the index by which its revision is reached. |

    go test ./test/process -run FlippedBit -bit-flip-seed 10 -bit-flips 1000

After the fixes, 12 runs of 12,000 flips each pass, half of the flips on disks without checksums.

**Limits.** If one disk alone is left, nothing verifies its records of the last 50 ms, its Raft index, or a database that 7f5a4ee wrote after its first snapshot.
A running member [verifies what it serves](store-serves-altered-record.md).

**Cost.** A watch and a map of all keys on each member, and one scan of the keys at each admission. The recovering member holds all three databases in memory.
A generation has one more file, `checksums`. One run each, with 720,000 keys in 316 MB, which is ten times the peak, and three members on four cores:

| | 7f5a4ee | Fixed |
|---|---|---|
| One member rejoins | 4.1 s | 6.5 s |
| Writes after a power loss | 8.2 s | 17.1 s |
| Peak memory | 0.7 GB | 2.6 GB on the recovering member, 1.3 GB on the others |

**Tests.** `TestNoFlippedBitChangesTheRecoveredData`, `TestAlteredKeysAreNeverServed` and `TestStoreRecoverySearch`.
