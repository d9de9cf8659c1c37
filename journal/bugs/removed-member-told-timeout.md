# A removed member was told `timeout` after 10 minutes

**Found by** an independent tester (a model).

**Symptom.** A member that was removed while offline resumed after 640 s. It got the reason `timeout`, for which the SDKs' page advises joining again.

**Cause.** The reason was only in the log, and any leave that the log lacked counted as a timeout.

**Fix.** A revocation names the member that it has removed.

**Tests.** `TestRemovedMemberLearnsItsReasonAfterTheLogHasExpired`.

**Open.** The same tester repeated a join over 10 minutes after its member had left, and got a new member (`TestJoinThatIsRepeatedAfterTheLogHasExpiredAddsNoMember`). Keeping each `requestId` until its token expires would let any member fill the store by joining and leaving, so it was not tried. A bounded fix needs the client to send the join's age.
