# A reload during a reload locked a member out

**Found by** an independent tester (a model), on the first fix.

**Symptom.** The second join with the expired token got `token-expired`.

**Cause.** A return token had to name the identity's latest member, whose answer the page had missed.

**Fix.** It may name any member of the last 10 minutes, while the latest has the same access token. The tester's second case, a join with another token in between, still voids it: the application may have signed that one to take a right away.

**Tests.** The cases "interrupted return" and "later member with another token" of `TestOnlyAMemberThatHasTimedOutReturnsWithAnExpiredToken`.
