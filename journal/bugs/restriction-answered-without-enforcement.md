# Some restrictions answered 200 or 404 while a lost node ignored them

**Found by** an independent tester (a model).

**Symptom.** In a partition, `block`, `demote` and `stop-recording` answered 404 for members who were still heard. A demotion of `data` answered 200.

**Cause.** The gateway and the room each had a list of the actions that await enforcement, and both were short.

**Fix.** `ActionSpec.IsRestriction` decides for both. A gateway also passes on a demoted member's acknowledgement, which it had taken for optional.

**Tests.** `TestRestrictionOfAnAbsentMemberAwaitsItsLeave`, `TestDemotionOfDataAwaitsAnExposedClient`.
