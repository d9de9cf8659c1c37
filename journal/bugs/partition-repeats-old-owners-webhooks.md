# A partition during the upgrade repeated hundreds of webhooks under new IDs

**Found by** an independent tester (a model), as a regression of [an earlier fix](webhooks-lost-in-upgrade.md). Upgraded standbys were cut off for 10 s from an owner of commit 7f5a4ee, which kept the store.
After the partition, 277 to 512 events of four rooms were posted again under other IDs.

**Cause.** The new owner began after the last version that was replicated to it. A cut-off owner replicates nothing, and keeps writing and posting.

**Fix.** Only one transaction is in flight at a time, so only the last can have lost its events. The claim counts the log's last entries that share a store revision, and the new owner posts at most those.
The tester's script now shows 4 repeats, in each of two runs. Ten drains of an old node still lose none of 15,000 events, and repeat none under another ID.

| Rejected | Reason |
|---|---|
| Only after a planned move | A crash would lose the last write's events again |
| The changes of the last second or two | It repeats more, and misses a write that waited for the store |

**Still open.** That last write repeats if the old owner has posted it, since nothing records that. A repeat is preferred to a loss, and has the same `room`, `rosterVersion` and `kind`.

**Cost.** The claim also counts the log's last batch. That was not measured.

**Tests.** `TestNewOwnerPostsOnlyTheLastWriteThatAnOwnerWithoutProgressHasNotReplicated`, which failed before the fix, and `TestClaimCountsTheChangesOfTheLastBatch`.
