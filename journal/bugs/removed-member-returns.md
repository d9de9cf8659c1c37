# A removed member was back in 4 s

**Found by** a tester (a model) who pressed "Join again" on the meeting page after a removal.

**Cause.** A removal ended the roster entry, and the access token still admitted a new one. The gateway also resolved the identity to a member ID first, so a join in between escaped the removal.

**Fix.** A removal commits one key for the identity, no later than the leave, with a cutoff for the tokens' `iat`. [The earlier entry](../host-rights.md#removals) compares the options.
The keys are part of the room's copy on its standbys, so they survive a loss of the store while the room has one. The gateway dates the request, so that a repeat to a new owner revokes no later token.
The cutoff is at least the `iat` of the member's own token, whose issuer's clock may be ahead. A token without `iat` or `nbf`, or with an `iat` in the future, counts as old.

Keeping revocations forever was rejected, since the store would grow without bound. One lasts 30 days, or the lifetime of the member's own token if that is longer.

**Cost.** An application must send `iat` to readmit a removed identity. A room with a revocation stays in the store. Records and headers have new fields, in the same formats;
a node of the previous release ignores revocations while it owns a room. A second token that lives over 30 days, and longer than the one that was used, works again after that time.

**Tests.** `internal/gateway/removal_test.go` and `internal/cluster/roster/removal_test.go`.
