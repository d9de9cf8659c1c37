# A restore revived a recording that had been stopped

**Found by** an independent tester (a model), by reading, and then shown in virtual time.

**Cause.** A recording is stored state, and the backup preceded its stop.

**Fix.** The owner stops a recording that had started before the versions which the restore has skipped. No process can tell whether it was stopped, and recording people against a host's decision is worse than a new start.

**Test.** `TestRestoreRevivesNoRecording`.
