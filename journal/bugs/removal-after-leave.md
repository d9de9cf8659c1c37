# A removal after a leave kept the admission, or revoked nothing

**Found by** an independent tester (a model).

**Symptom.** A guest who reloaded just before its removal passed the lock with a new token, and the host got `not-found` although the token was revoked. A second `POST remove` revoked no later token.

**Cause.** Both decisions read the reason of the last leave.

**Fix.** A join inherits nothing from a member whose token is revoked. Every removal revokes up to its own time, and a host's command succeeds if the former member still holds an admission. At first it succeeded for any former member. That broke the documented `not-found` for an identity without a member, on which another tester's script relied, so in an open room it now answers that and changes nothing.

**Tests.** `TestRemovalAfterALeaveEndsTheAdmission`, `TestSecondRemovalRevokesTheLaterTokens`.
