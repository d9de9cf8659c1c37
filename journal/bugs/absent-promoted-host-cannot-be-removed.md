# A promoted host who had been away for 10 minutes could not be removed

**Found by** an independent tester (a model), on real processes.

**Symptom.** `remove` answered `not-found` and stored nothing. The identity then passed the lock as a host, with its ordinary token.

**Cause.** A promotion lasts 12 hours, but `remove` found a former member only through its leave in the log.

**Fix.** An identity that holds a promotion to `host` in the present meeting counts as a former member. Its removal revokes its tokens and the promotion. Its token's expiry is no longer known then, so the revocation lasts the minimum of 30 days.

`demote` and `block` still needed a present member, even a second after the leave, so the host kept its rights. `HoldsPromotion` is now the one rule for all three, and covers a promotion to any right. A host gets a success, and the server API 404, as for `remove`. A mute does not outlast its member, so it has nothing to take. An absent identity without a promotion still cannot be demoted or blocked, also if its token has `host`.

**Cost.** The server API's `demote` and `block` now ask an owner in an empty room whose meeting no request has ended, so they can get 503 instead of 404 during a fault.

**Test.** `TestRemovalFindsAPromotedHostAfterItsLeaveHasExpired`, and those in `absent_identity_test.go`.
