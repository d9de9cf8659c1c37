# A cancellation was confirmed before the standbys had it

**Found by** an independent tester (a model), on real processes.

**Symptom.** The owner and every store disk were lost 0.10 and 0.31 s after two confirmations. Both joins were then admitted, although both standbys had survived.

**Cause.** A cancellation without a member changes no roster, so only the periodic replication carried it.

**Fix.** The owner replicates it after the commit, and confirms once each standby has acknowledged or failed.

**Cost.** One round trip to the standbys for each cancellation.

**Test.** `TestCancellationReachesBothStandbysBeforeItsConfirmation` in `internal/sfu/control`.
