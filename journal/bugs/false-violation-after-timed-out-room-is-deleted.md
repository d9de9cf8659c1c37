# The checker reports a roster violation for a rightly deleted room (open)

**Found by** an independent tester (a model).

**How it showed.** A member timed out, and its room was deleted 10 minutes later. `sim` and `load` reported a roster violation in 4 of 4 runs, and in 0 of 4 without the trigger. Commit 7f5a4ee does too.

**Cause.** `findLifetime` takes the time at which a room became empty from `LeaveAckAt`, which a member that timed out does not have.

No fix was tried, and no test shows it.
