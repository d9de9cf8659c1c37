# A repeated or delayed POST applied to a later meeting

**Found by** a review (a model).

**Symptom.** Behind a proxy, a repeated `end` ended the next meeting, and a repeated `send-data` arrived twice.

**Cause.** Nothing tied a caller's repetition to its first request, and the token was checked only on arrival.

**Fix.** The header `Idempotency-Key`, and a second check of the token's expiry. See [command-outcomes.md](../command-outcomes.md).

**Tests.** `TestRequestWithAnIdempotencyKeyTakesEffectOnce`, `TestPostDoesNotStartAfterItsTokensExpiry`.
