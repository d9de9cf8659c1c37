# A removal after a leave kept the admission, or revoked nothing

**Found by** an independent tester (a model).

**Symptom.** A guest who reloaded just before its removal passed the lock with a new token, and the host got `not-found` although the token was revoked. A second `POST remove` revoked no later token.

**Cause.** Both decisions read the reason of the last leave.

**Fix.** A join inherits nothing from a member whose token is revoked. Every removal revokes up to its own time, and a host's command then succeeds.

**Tests.** `TestRemovalAfterALeaveEndsTheAdmission`, `TestSecondRemovalRevokesTheLaterTokens`.
