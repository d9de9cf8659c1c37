# A newcomer missed a hidden owner's messages without `dataGap`

**Found by** a developer (a model), as the open case of [an earlier fix](newcomer-misses-messages-without-notice.md). The wait for a hidden owner ends, a member joins, and that owner still echoes.
Reading the code showed the last two causes.

| Cause | Fix |
|---|---|
| Only the owner that had ended the wait knew of the silent holders, so a takeover or drain lost them | The header lists them from before the next join until after the notice, and each later owner asks them |
| A holder that had restarted answered that it had no log, which counted as no delivery | That gives `dataGap` if a member has joined since, and a gateway may have been with the holders |
| A holder that had exited never answered | The same, once every gateway is back and none reaches a holder |

**Cost.** A header write at the end of such a wait and after each answer. The notice goes to every member, can come once for each holder, and can be needless: a later owner cannot date the end of the wait.
While a lost gateway stays away and no holder answers, the notice has not come yet.

**Tests.** `data_silent_holders_test.go` in `internal/sfu/control`. This was not run on real processes.
