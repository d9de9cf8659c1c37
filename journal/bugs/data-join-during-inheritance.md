# A member who joined at a new owner missed the old owner's later messages

**Found by** two independent testers (models), on real processes.

**Symptom.** After a partition of 4 s, 79 to 167 of 720 messages that were sent after a newcomer's `joined` were echoed and never reached it, with no `dataGap`.

**Cause.** The new owner admitted joins once its claim had committed, and put them after the old owner's whole log. An owner whose standbys answer needs no store write, so it echoes until it learns of the claim.

**Fix.** A new join waits for the end of the inheritance, for at most 5.4 s after the claim. A member that is admitted before that end gets `dataGap` if the old owner may have accepted a message after its join, or if that log never arrives.

| Rejected | Why |
|---|---|
| Joins wait without a limit | The loss of a room's holders together with a gateway would stop its joins for 30 s |
| Selecting the messages by their age | An age excludes the transit time, which can be seconds at the end of a partition. The member would get messages from before its join. |

**Cost.** None where the inheritance ends with the claim. Otherwise, as after the silent loss of all holders, joins wait up to 5.4 s longer.

**Limit.** A member that was admitted after the 5.4 s got the notice, not the messages, until [a later fix](data-join-during-long-inheritance.md).
A second change of owner could lose the notice, which has [since been fixed](data-gap-lost-in-second-recovery.md).

**Tests.** `TestMemberWhoJoinsAtTheNewOwnerGetsEveryLaterMessage` and `TestMemberWhoJoinsDuringALongInheritanceGetsAGapIfItMayLackMessages` in `internal/sfu/control`.
