# A member who had joined during a partition got `dataGap` if either owner failed

**Found by** a developer (a model), as the remainder of [an earlier fix](data-join-during-long-inheritance.md). The earlier members got every message.

**Cause.** Only time orders the old owner's messages relative to a join at the new one. The new owner alone knew the time of the join, and a standby knew that of a message only with an unknown delay.

**Fix.** A standby's acknowledgement has its clock, and each replication returns a lower bound of that clock. With the arrival time, that bounds the offset from both sides.
The time of such a join, and that at which each message was accepted, are replicated as ranges, which each hop widens by its bound. The merge decides as before, from the ends of the ranges.

On real processes, with 50 messages before the join and 50 after it:

| Killed | Later messages that the newcomer got: before | After | Earlier messages |
|---|---|---|---|
| The new owner | 0 | 50 | 0 |
| The old owner | 0 | 50 | 0 |
| Both | 0 | 50 | 0 |

**Cost.** Two timestamps for each replicated message, and one in each replication and acknowledgement. No message is added. Commit 7f5a4ee ignores the fields, and its missing ones leave a range unknown, which gives the notice.

**Limits.** The ranges of all hops must sum to under 300 ms, or a message that is close to the join gives `dataGap`. So does the loss of the new owner together with its standbys.

**Tests.** `TestMemberWhoJoinedDuringAnInheritanceGetsEveryLaterMessageAfterATakeover` and `data_join_order_test.go` in `internal/sfu/control`.
One case of `TestMemberWhoJoinsDuringALongInheritanceGetsAGapIfItMayLackMessages` required the notice in place of the messages, after a partition of 26 s. That case now requires the messages, as
`TestMemberWhoJoinsDuringALongInheritanceGetsEveryLaterMessageFromAStandby`, and the notice is required after 45 s, when they are lost.
