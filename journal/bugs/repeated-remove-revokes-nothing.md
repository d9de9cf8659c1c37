# A repeated removal answered 404 and revoked nothing

**Found by** an independent tester (a model), 3 of 3 times. `POST remove` got 503 during a store restart, the member left, the repetition got 404, and the old token admitted the member again.

**Cause.** The gateway sent the owner no removal for an identity that was not in the roster, whatever the reason of its leave.

**Fix.** If the identity's last change in the log is a leave other than `removed`, the owner commits the revocation before the gateway answers. The status stays 404, which programs expect for an absent member.
Revoking every absent identity was rejected: a mistyped name would keep a room in the store for 30 days, and a removal before a first join would lock out an application whose tokens have no `iat`.

**Cost.** Such a request needs an owner and a write. The log covers about 10 minutes, so a later repetition still revokes nothing.

**Test.** `TestRemovalRevokesTokenOfMemberWhoHasLeft` in `internal/gateway`.
