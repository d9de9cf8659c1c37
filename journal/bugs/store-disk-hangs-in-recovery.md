# A disk that hung after the start of a recovery kept the store down

**Found by** the author of [an earlier fix](store-selects-failing-member.md) (a model), who left it open.

**Cause.** A recovery needs every member to wait. etcd cannot stop on a hung disk, so its member never did, although it was in every quorum.

**Fix.** After 30 s of hanging, the member abandons its etcd: it fails all requests, pauses Raft's transport, reads its logs and waits as unwritable.
Raft acknowledges only synced entries, so those logs hold all that it will ever acknowledge. It reads them again when the disk returns.

Abandoning after every hang of 30 s was rejected. With one member down, or all disks stalled together, the store resumes sooner if the votes are kept.
So all members must answer, none may lead, and one must be waiting with a writable disk.

Three real members were killed and restarted, and `fsfreeze` stopped the recovering one's disk at its first admission. Before, no member was ready in 65 s.
Now two were ready after 31 s, and the third 2 s after its disk returned. All had every acknowledged key.

**Limit.** A member whose reads hang too cannot report its logs, and is like an absent one.

**Cost.** The recovery waits 30 s for the hung disk.

**Test.** `TestDiskThatHangsAfterStartOfRecoveryDoesNotKeepOthersWaiting`.
