# A rollback during the verification of a restart blocked every join

**Found by** seeds 200018002 and 200018006 of `search --requests --extended`. The final read failed, and the cluster never recovered by itself.

**Cause.** The whole cluster restarts, and every disk is rolled back before that [restart is verified](../store-restarts.md). A revision of an unverified store vouches for nothing, so the processes had discarded it, and saw no loss.
They had kept the generation's record, though, and took the older stored one for a late reply. Each report then compared a record that the store no longer had.

**Fix.** A process also keeps, and gossips, the revisions of an unverified store and of its record. They still vouch for nothing, but a lower one proves a rollback and starts a generation.
Both are needed: the reports after the rollback raise the store's revision, and a rollback can precede the first write of the record.

Accepting the older record would have ended the wait too, and served a rollback that a running process could prove.

**Tests.** `TestUnverifiedStoreProvesALaterRollback`, `TestRollbackDuringTheVerificationOfARestartStartsAGeneration` and `rollback-during-verification-of-restart.yaml`.
