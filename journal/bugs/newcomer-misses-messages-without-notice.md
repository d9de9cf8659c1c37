# Newcomers missed messages without `dataGap` after a partition and a second fault

**Found by** a developer (a model), with a search in virtual time that checks every newcomer. 18 of 1,500 schedules failed.

| Cause | Fix |
|---|---|
| An owner failed while it awaited earlier logs, and had no standby. Its successor knew of no earlier holder, so every member lost those messages. | The header lists the awaited grants until a write before the first delivery. That replaces the lists in replications and summaries. |
| The wait for a silent owner ended, and it went on echoing | The new owner keeps asking it, and sends another `dataGap` if it has delivered since |
| A standby kept entries that a superseded owner had accepted, and delivered them under indexes below a newcomer's | It drops those that its new owner lacks. If it never followed that owner, the members that it lacks get `dataGap`. |
| The old owner's times of inherited entries were late, so a newcomer got an earlier message | Such an entry gives `dataGap` |
| A member that was loaded from the store got the replay before the old owner had said where it starts | Its replay waits for that answer |

**Cost.** One more store write before the first message after a claim without a replica. A room sends one request in 15 s to each earlier holder that never answers.

A further move of the room in that partition needed [another fix](silent-holders-forgotten-at-a-takeover.md).

**Tests.** `random_joins_test.go` and `data_silent_holders_test.go` in `internal/sfu/control`.
