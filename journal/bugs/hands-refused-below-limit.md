# In a busy room, simultaneous hands were refused

**Found by** an independent tester (a model).

**Symptom.** After 40,000 changes, 9 of 10 hands got `rate-limited`.

**Cause.** The limit of 50 a second had no burst.

**Fix.** It is a token bucket of 200.

**Tests.** `TestRoomWithLongLogTakesABurstOfHands`.
