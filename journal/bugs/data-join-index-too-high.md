# A member who joined during an unnoticed takeover missed later messages

**Found by** a developer (a model), with an independent tester's script of random packet loss on real processes.

**Symptom.** In two runs, 4 and 55 deliveries of echoed messages were missing, with no `dataGap`. The members that were examined had joined about a second before a takeover.

**Cause.** An owner that replaces a standby raises its serials above that standby's. A member who joined afterwards got such a serial as the index before which messages are not for it.
The standby had taken over, and its waiting messages had lower indexes. It adopted the member's index with the old owner's summary, and skipped them.

**Fix.** If the old owner has delivered nothing that the new one lacks, the adopted index is at most its last delivered one. That still excludes every message that was echoed before the join.

**Cost.** None.

**Test.** `TestMemberWhoJoinedAtTheOldOwnerGetsTheSuccessorsWaitingMessages` in `internal/sfu/control`.
