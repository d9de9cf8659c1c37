# `load --url` passed although every node was dead for the last 12 s

**Found by** an independent tester (a model), as a lead. On real processes, a run of 24 s whose three nodes were killed at 12 s printed `PASS: every promise held`.

**Cause.** Promise 3 is checked only for recorded faults, and on an existing cluster only `--fault-at` records a failure. Promise 5 needs 15 s of silence at the end. An outage of any length in the middle of a run was unchecked too.

**Fix.** A run on an existing cluster is invalid if a participant with a working link had no packet for over 3 s, or a rejoin of over 5 s, which no recorded fault explains or which lasts until the end. No promise has changed.

**Rejected: infer a fault from each silence.** Promise 3 stops its clock while several processes have a fault, so a dead cluster could still pass.

**Cost.** An outage of the store or of every gateway that delays a rejoin by 5 s also makes the run invalid.

**Test.** `TestUncheckedOutageOfExistingClusterFailsTheRun`.
