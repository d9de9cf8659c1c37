# A crash during a webhook backlog repeated the whole backlog

**Found by** an independent tester (a model).

**How it showed.** The owner was killed after 150 deliveries of 1 s each. Its successor repeated all of them, so the first undelivered event came 151 s late.

**Cause.** Each delivery restarted the timer that stores the progress, so it never fired while deliveries were under 5 s apart.

**Fix.** The first delivery after a write sets the deadline.

**Test.** `TestProgressIsStoredWhileABacklogIsDelivered`.
