# A promoted host who had been away for 10 minutes could not be removed

**Found by** an independent tester (a model), on real processes.

**Symptom.** `remove` answered `not-found` and stored nothing. The identity then passed the lock as a host, with its ordinary token.

**Cause.** A promotion lasts 12 hours, but `remove` found a former member only through its leave in the log.

**Fix.** An identity that holds a promotion to `host` in the present meeting counts as a former member. Its removal revokes its tokens and the promotion. Its token's expiry is no longer known then, so the revocation lasts the minimum of 30 days. `demote` still needs a present member.

**Test.** `TestRemovalFindsAPromotedHostAfterItsLeaveHasExpired`.
