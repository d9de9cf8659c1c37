# An unwitnessed rollback to copied directories was taken as current

**Found by** the fault search, and listed as K16 and K3.

**How it showed.** Every process crashed, and the store's directories were replaced with earlier copies. A token that had been revoked since then joined.

**Cause.** Only the memory of processes could reveal a rollback.

**Fix.** The store [recognizes a copy](../copied-directories.md), which counts as a loss unless a running process verifies it.

**Tests.** `TestUnwitnessedRollbackToACopyAdmitsNoRevokedToken`, `TestCopyThatNoProcessCanVerifyCountsAsALoss` and `TestCopyThatARunningProcessVerifiesKeepsItsGeneration`.
