# A newcomer missed messages without `dataGap` after a second recovery

**Found by** a developer (a model) from the code of [an earlier fix](data-join-during-inheritance.md), and reproduced in virtual time.

**Symptom.** A second owner admitted a newcomer while the first still echoed beyond a partition, and then hung with its standby. A third owner delivered the first one's later messages to the earlier members. The newcomer got neither them nor `dataGap`.
If the second owner is killed instead, every member at the third gets `dataGap`.

**Cause.** The third owner took the time of its own claim for the time of that join, so the messages seemed to precede it.

**Fix.** If the summary of an owner in between covers a member's join, its time counts as unknown, and any skipped message causes `dataGap`.

**Cost.** Such a member also gets `dataGap` if every skipped message preceded its join.

**Test.** `TestMemberWhoJoinedDuringAnInheritanceGetsAGapAfterASecondRecovery` in `internal/sfu/control`; two of its three cases failed before.
