# After a long store outage, webhooks were dropped without an attempt

**Found by** an independent tester (a model): a leave that waited 310 s for the store committed, and its two events counted as dropped.

**Cause.** The 5 minutes of retries counted from the change's time, which is when it was staged.

**Fix.** They count from when the owner queued the event, on its own running clock, so no other host's clock, clock step or pause matters.
An event is dropped only after an attempt that began later than that. The events behind it each get their own attempt, unless they have waited an hour.

**Cost.** Each takeover starts the 5 minutes again.

**Tests.** `TestEventsArriveAfterLongStoreOutage` and `TestFailedEventIsDroppedAlone`.
