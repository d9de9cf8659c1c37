# An overtaken attempt is accepted after the loss of all of a room's nodes (open)

**Found by** an independent tester (a model), with real processes.

**How it showed.** Attempt 2 was confirmed, and all nodes were killed and restarted. A delayed `join` with attempt 1 then got `joined`, not `stale-attempt`. The client's next attempt resumed, and no lasting harm was seen.

**Cause.** `bindAttachment` compares with the member's replicated state, which the store does not have. If the later connection is still open, its gateway attaches it again, and the delayed attempt is refused.

**Why it is open.** No fix was tried, for lack of time. Storing the attempt needs a write before each resume is confirmed, and resumes must work while the store is down.

**Test.** `TestOvertakenAttemptIsDiscardedAfterAllHoldersHaveCrashed`, an expected failure.
