# A process that starts with a slow clock delays expiry (partly open)

**Found by** an independent tester (a model), by reading the code. A developer reproduced it in virtual time.

**Symptom.** A gateway starts with a clock that is an hour slow, and the clock is corrected. An identity's 65th cancellation is `rate-limited` although the other 64 are over 10 minutes old.
By the code, revocations and the record of a possible rival, which causes 503s, also last an hour longer. A restart of that process ends it.

**Cause.** `getExpiryClock` is the earliest clock of a node and its gateways, and each ignores forward steps since its process started.

**Fix of the refusal.** The limits of 64 and 1,024 count the cancellations of the last 10 minutes by the owner's wall clock, which also dates them. Expiry and deletion still follow the expiry clock, so nothing expires earlier.
The stored ones are bounded at four times those limits. That covers a clock that is 30 minutes slow at the highest permitted rate, and a slower one at a lower rate.

**Cost.** With a wrong clock, a room stores and replicates up to 4,096 cancellations instead of 1,024.

**Still open.** Expiry itself is as late as before, and a cancellation beyond that bound is `rate-limited`. The error is a refusal, not a wrong answer.

| Rejected without a run | Why |
|---|---|
| Following forward steps | A process cannot tell a correction from a wrong step, and a wrong one deletes revocations for good. `TestRemovalSurvivesForwardStepOfNodeClocks` forbids it. |
| Expiry once the node and any one gateway agree | Both can run on one host with a fast clock |
| Dating a cancellation by the expiry clock | It expires early when the slow process restarts |
| Expiry by the room's own clock | It needs a stored field, and that clock stops while the room has no owner |

**Tests.** `TestCancellationsExpireAfterAGatewayHasStartedWithASlowClock` and `TestCancellationsAreKeptAndBoundedWhileTheExpiryClockIsStopped`. `TestCancellationIsDeletedAfterAGatewayHasStartedWithASlowClock` is an expected failure.
