# Tests that changed with the admission check

| Test | Change | Reason |
|---|---|---|
| `TestMassResumeIsPacedAndSharesItsSnapshot` | Each member makes an update first. The assertions are the same. | It replayed changes from before the members' joins, which no client gets now. |
| `attachClient` in `room/room_test.go` | A resume names its join's version, not 0. | The same |
| `TestGuestWhoMustWaitDoesSoBeforeTheFirstHost` | The guest reloads with its invitation and its return token. | An invitation's admission belongs to its client. |
| `TestOnlyAMemberThatHasTimedOutReturnsWithAnExpiredToken`, case "second use" | A second use is accepted. It is refused after the token's own 10 minutes, and after a join with another token. | A page that is reloaded during its join has only the earlier return token. |
| The reference model | A host's `remove` of a former member without an admission must answer `not-found` and change nothing. | It allowed either reply, with a change. |
| `TestInvitationAdmitsANewIdentityWithoutTheHostRight` | It expects the issuer too. | A new claim |
| `TestFirstFormatOpensWhole` | It expects the missing rights. | It asserted the bug. |
| `TestStoreRestartWithoutALossKeepsItsGenerationAndTokens`, `TestRestartOfEveryProcessWaitsForALostNode` | The earliest issue time must be unchanged, not 0. | A new store has one. |
| The tests that resume after a restore: `restartWithBackup`, `restoreAfterChange`, `TestRestoredClusterResumesItsMembers` | The operator runs `accept-earlier-tokens`. | `TestResumeAfterARestoreNeedsTheOperatorsConsent` covers the default. |
| `CheckRosters`, `awaitViews`, `TestFaultsChangeNoOutcomeOfASchedule` | A client without the host right must lack the waiting guests. | Only hosts receive them. |
| The black-box checker | A room with waiting guests is checked by each client's view, like one with an audience. After a restore, a resume must fail, and its member may time out. | The same two changes |
| Its records `hosted.jsonl.gz` and `recorded.jsonl.gz` | They are from a new run. Every alteration is still found. | The checker finds the leak of waiting guests in the old ones. |
