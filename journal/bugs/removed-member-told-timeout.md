# A removed member was told `timeout` after 10 minutes

**Found by** an independent tester (a model).

**Symptom.** A member that was removed while offline resumed after 640 s. It got the reason `timeout`, for which the SDKs' page advises joining again.

**Cause.** The reason was only in the log, and any leave that the log lacked counted as a timeout.

**Fix.** A revocation names the member that it has removed.

**Tests.** `TestRemovedMemberLearnsItsReasonAfterTheLogHasExpired`.

The same tester repeated a join after the log had expired: see [that entry](join-repeated-after-log-expiry.md).
