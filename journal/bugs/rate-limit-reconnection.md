# A client escaped its rate limit by reconnecting

**Found by** an independent tester (a model).

**Symptom.** One client that repeated join, 19 updates and close committed 300,000 roster changes in 5 minutes, and was never refused.

**Cause.** The token bucket belonged to a connection, and each new one was full.

**Fix.** The room's owner keeps a second bucket for each identity, which joins and resumes pay too. Its burst is twice a connection's, because a stall of the owner bunches messages that the gateway has spaced.
A bucket at the gateway was rejected, since a client can change gateways. At first the owner charged repeated data messages as well, and the existing test of a flood no longer finished in its 10 s:
a client repeats everything unacknowledged after each resume, so those are free.

**Cost.** A client that resumes over five times a second for eight seconds gets `rate-limited`, which does not count toward its timeout. A takeover refills the bucket.

**Test.** `TestRateLimitHoldsAcrossConnections` in `internal/gateway`.
