# A return token revived any expired token of its identity

**Found by** an independent tester (a model).

**Symptom.** A viewer timed out, returned with a host token that had expired 200 days before, and removed the organiser.

**Cause.** The owner compared only the member and request IDs, in a request before the join. The record came from the presented token.

**Fix.** A record has a digest of its token, and the admission check compares it when the join is staged. See [admission.md](../admission.md).

**Tests.** `TestReturnContinuesOnlyTheTokenOfItsMember`.
