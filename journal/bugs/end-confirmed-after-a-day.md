# A repeated end answers 404 after 24 hours of partition

**Found by** a developer (a model), as the remainder of [an earlier fix](rival-forgotten.md). It is still open. This entry shows that no fix keeps the other promises.

**Cause.** The header's record of a possible rival expires after 24 hours, although the rival may still serve the call.

**Why no fix exists.** Consider three executions, each with a call that lasts over a day.

| | The standby and a gateway | The store's side | Required |
|---|---|---|---|
| A | Are cut off, and serve the call | Ends the room | The end is never confirmed while the call runs |
| B | Have crashed for good | Ends the room | The end is confirmed at some time |
| C | Serve the call | Is down, with the owner | The call continues: a room fails over while the store is down for any length of time |

1. The store's side cannot distinguish A from B. That was checked with `TestRepeatedEndIsUnavailableAfterADayOfPartition` (A) and `TestRecordOfARivalThatHasExitedExpires` (B): in both, that side sends the same 599 messages, with equal contents and times, and ends at the same store revision. So it gives both the same answer.
2. B requires a confirmation at some time T, so A gets one at T too.
3. That is true only if the standby has ended the call by T. It receives nothing from the other side in either A or C, so it would end it in C too.

So one requirement must go. Without the expiry, the test of A passes and that of B fails. The lease was [built and undone](cut-off-owner-keeps-forwarding.md).

| Give up | By | Who is affected |
|---|---|---|
| A, as now | An expiry after 24 hours | A caller that still repeats its request after a day of partition, during which the call has continued |
| B | No expiry | After one crash of a host that does not return, every end of some rooms' names answers 503 forever, and their headers are never deleted |
| C | A lease: a node with a silent peer ends its calls after 23 hours without the store | Live calls in a long store outage. A rival of commit 7f5a4ee would not obey it. |

The second needs only an ordinary fault, and the third breaks a promise of the release. A longer expiry moves T and keeps the 503s for longer.

**Test.** `TestRepeatedEndIsUnavailableAfterADayOfPartition` is an expected failure.
