# A refused command took effect later

**Found by** an independent tester (a model).

**Symptom.** A paused gateway ran its copy of a `remove` or `promote` after the client had had `not-found` at another.

**Cause.** A refusal left no record, and the owner did not compare the connection's attempt.

**Fix.** See [command-outcomes.md](../command-outcomes.md). Both SDKs also took `rate-limited` for the result of a command that an earlier connection had carried.

**Tests.** `TestSupersededConnectionRunsNoCommand`, `TestRepetitionGetsTheFirstRefusal`, `TestRateLimitIsNoResultOfACommandThatAnEarlierConnectionHasCarried`.
