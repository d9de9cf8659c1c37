# A process that starts with a slow clock delays expiry (open)

**Found by** an independent tester (a model), by reading the code. A developer reproduced it in virtual time.

**Symptom.** A gateway starts with a clock that is an hour slow, and the clock is corrected. An identity's 65th cancellation is `rate-limited` although the other 64 are over 10 minutes old.
By the code, revocations and the record of a possible rival, which causes 503s, also last an hour longer. A restart of that process ends it.

**Cause.** `getExpiryClock` is the earliest clock of a node and its gateways, and each ignores forward steps since its process started.

**Why it is open.** A process cannot tell a correction from a wrong forward step, and following a wrong one deletes revocations for good; `TestRemovalSurvivesForwardStepOfNodeClocks` requires that it does not.
Counting only recent cancellations towards the limit would leave the stored ones without a bound. Neither was implemented. The present error is a refusal, not a wrong answer.

**Test.** `TestCancellationsExpireAfterAGatewayHasStartedWithASlowClock`, an expected failure.
