# Tests replaced with the upgrade and the store clock

| Test | Reason | Replacement |
|---|---|---|
| `TestLaterStoreFormatWaitsForEveryGateway`, `TestLaterStoreFormatWaitsForProcessThatIsAway` | No format is negotiated: releases do not mix. | `TestDiallerOfAnotherVersionIsRefused`, `TestListenerOfAnotherVersionGetsNoMessage` |
| `TestReadinessWaitsUntilOlderPeersHaveRebalanced`, `TestReadmissionAtEarlierGatewayIsRetryable`, `TestReattachmentByAnOlderGatewayDoesNotConfirmARemoval`, `TestRecoveryDoesNotWaitForTheLogOfAnOlderNode`, `TestBackfillDoesNotWaitForAnOlderNode` | Each emulates a peer of 7f5a4ee, which is now refused. | The same |
| `TestNewMessageThroughAnOlderGatewaySkipsNone`, `TestMovedConnectionOfAnOlderGatewaySkipsNoMessage` | As above. | Their twins with a current gateway remain. |
| `TestRoomDeletedByCommit7f5a4eeContinuesItsVersions`, `TestPageOfCommit7f5a4eeGetsItsFilesFromAnUpgradedGateway` | Expected failures of a 7f5a4ee process in the cluster. | None |
| The `defersMembers` false variants in `roster` | Format 1 is read but no longer written. | `TestFirstFormatOpensWhole` |
| `TestLaterFormatVersionIsRefused` | Format 3 exists. | The same test with format 4 |
| `TestEventsAreSignedAndTheirStatusIsClassified`, status 302 | A redirect is now retried, like 401 and 404. | The same test, with more statuses |
| `TestRemovalExpiresWhenEveryClockHasPassedItsExpiry`, `TestExpiredRemovalWithoutAHeaderIsDeleted`, `TestRemovalsCommitBeforeTheirCallbacksAndExpire` | Wall clocks no longer expire anything. | The same checks after a step of the store clock, and `TestRemovalSurvivesProcessesThatAllStartWithClockFarAhead` |
| `TestCancellationsAreKeptAndBoundedWhileTheExpiryClockIsStopped` | One clock needs one limit, not a second of four times the size. | `...WhileTheStoreClockIsStopped` |
| Key counts in `TestCancellationsAreLimitedAndExpire`, `TestCancellationIsDeletedAfterAGatewayHasStartedWithASlowClock` and control's `roster_test.go` | The clock is one more key. | Exact counts, one higher |
| `TestNewOwnerPostsTheLastWriteOfAnOwnerThatRecordsNoProgress`, `TestNewOwnerPostsOnlyTheLastWriteThatAnOwnerWithoutProgressHasNotReplicated`, `TestClaimCountsTheChangesOfTheLastBatch` | They cover a takeover from a 7f5a4ee owner, which posted webhooks without recording its progress. | None; the tests of takeovers from a current owner remain. |
| `TestStoreSurvivesOutagesDuringAnUpgrade` | Only its flag has changed, to `-release-directory`. | The same |
