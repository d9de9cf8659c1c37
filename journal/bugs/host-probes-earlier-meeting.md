# A host could test which identities had attended the previous meeting

**Found by** an independent tester (a model), on the first fix.

**Symptom.** `remove` succeeded for those, and answered `not-found` for others.

**Cause.** The fix for a removal after a leave searched the whole log.

**Fix.** A host's command finds only members of the present meeting.

**Tests.** `TestHostCannotRemoveAMemberOfAnEarlierMeeting`.
