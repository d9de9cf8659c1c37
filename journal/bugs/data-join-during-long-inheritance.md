# A member who joined during a long partition got `dataGap` instead of later messages

**Found by** two independent testers (models), as the remainder of [an earlier fix](data-join-during-inheritance.md).

**Cause.** Only time orders the old owner's messages relative to a join at the new one, and a message's age lacked the transit time of its page.
The old owner's pending messages also had lower indexes than the newcomer's first one, so they were skipped without a notice.

**Fix.** Each history request and reply has its sender's monotonic time, which bounds the offset of the two clocks by one round trip. The new owner repeats the request for up to 3 s, until a round trip is under 300 ms.
A join during an inheritance lasts at least 500 ms: those 300 ms, and 100 ms at each end for drift. A message between a join's request and its reply may have either order.
So every message that may follow the reply is known to follow the request, and is delivered. If no round trip is short enough, the doubtful messages become a `dataGap`.

Wall clocks were rejected, because hosts may disagree by any amount.

On real processes, 14 members joined during a partition of 14 s, while the old owner echoed 30 messages a second.

| | Later messages missing | Earlier messages received | Members with `dataGap` |
|---|---|---|---|
| Before | 2,262 of 2,262 | 0 | 13 |
| After | 0 of 2,153 | 0 | 0 |

**Cost.** Those joins take 0.5 s.

**Open.** The newcomer still gets the notice if either owner fails before the merge. A standby knows the time of a join or a message only with an unknown delay.
That was [fixed later](data-join-before-owner-fails.md).

**Tests.** The `TestMemberWhoJoinsDuringALongInheritance` tests in `internal/sfu/control`. One earlier case required the notice in place of the messages, and was removed.
