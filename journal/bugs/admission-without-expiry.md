# An admission never expired in a quiet meeting

**Found by** an independent tester (a model).

**Symptom.** A former guest passed the lock after 25 minutes.

**Cause.** The limit of 10 minutes was the pruning of the log, which only a write does.

**Fix.** The check compares the age of the leave.

**Tests.** `TestAdmissionExpiresInAMeetingWithoutChanges`.
