# A repeated `end` with `revoke` ended the next meeting

**Found by** an independent tester (a model), on the first fix.

**Symptom.** The first request waited through a takeover. Its repetition with the same `Idempotency-Key` revoked a token from that wait, and removed everyone.

**Cause.** A repetition revoked up to the time of the first leave, which is later than the request's arrival.

**Fix.** It stages no revocation.

**Tests.** `TestRepeatedEndRevokesNoTokenFromAfterItsFirstArrival`.
