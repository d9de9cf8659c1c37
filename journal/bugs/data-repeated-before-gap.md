# After overlapping kills, messages arrived twice before `dataGap`

**Found by** an independent tester (a model), as a lead from random faults. A search in virtual time showed it in 10 of 1,500 schedules, once its senders also missed echoes. Without that, 1,000 schedules passed.

**Background.** When a log is lost, a new owner cannot recognise the repeat of a message whose echo was lost. The protocol allows that duplicate after the loss, and both SDKs drop it. A client could not expect one before the notice.

| Cause | Fix |
|---|---|
| The notice was appended after the waiting messages, which include the repeats | It precedes every waiting message that no earlier owner can have delivered |
| The standby of a recovered room took all its pending entries for possibly delivered | They are not, until the log has an earlier owner's entries or the notice |
| After a failed fetch, a member that had received the last lost index got the repeat and no notice at all | A notice for every member, if that index was pending |
| The store's messages gave new indexes to inherited entries that had been echoed (from the code) | Those entries keep their indexes |
| The store's messages can be repeats from an earlier loss, whose notice an offline member has missed (from the code) | A member that is behind their owner's term gets a notice first |

On real processes, the reader got `stored, repeated, repeated, dataGap` before the fix, and `stored, repeated, dataGap, repeated` after it. 5,000 schedules then passed.

**Not possible.** Removing the duplicate itself. Only its recipient knows which message had the lost index.

**Cost.** One more snapshot to each standby after a loss. A member can get two notices for one loss.

**Test.** `TestOverlappingKillsRepeatNoMessageBeforeAGap` in `internal/sfu/control`.
