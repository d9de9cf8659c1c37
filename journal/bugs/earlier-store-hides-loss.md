# Disks from before a wipe hid the loss of the current store

**Found by** a developer (a model), as a variant of the [races in a restoration](../store-recovery.md#five-more-races-in-a-restoration).

**How it showed.** In the control-plane model, every disk was replaced by one from before a wipe that no running process had seen. No restoration began, and the stored roster of a live room stayed empty.

**Cause.** A loss was known by a lower revision or another loss count. The earlier store had a higher revision, and neither had a count.

**Fix.** Each result carries etcd's cluster ID, and processes exchange it with the revision. Another ID is a loss. A store that starts empty draws a random ID, and a recovery keeps it.

**Limit.** Commit 7f5a4ee derived the ID from the addresses, so two stores that it created can have the same one.

**Cost.** One field in `StoreStatus`, which an older process ignores.

**Tests.** `TestDisksFromBeforeAWipeAreNoticedDespiteAHigherRevision`. `TestEtcdAgreesWithMemoryStore` also requires a constant, nonzero ID from real members.
