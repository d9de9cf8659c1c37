# Tests replaced with exposure records

All are in `internal/sfu/control`, unless a package is named. Scenarios and timings are unchanged unless a row says otherwise.

## Renamed

The files `rival_*_test.go` and `gateway_digest_test.go` are now `dropped_*_test.go` and `exposure_*_test.go`.
In names, `IsUnavailable` became `IsPending`, and `Rival` became `DroppedHolder`. Each such test expects 202 where it
expected 503, since the request is stored.

## No longer expected failures

| Test at 59a92dc7 | Now |
|---|---|
| `TestRepeatedEndIsUnavailableAfterADayOfPartition`, `TestRemovalIsUnavailableIfAProxyClosesTheConnectionsOfAnOwnerWithoutAGateway`, `TestRemovalIsUnavailableAfterAPartitionHasLeftTheRoomWithoutAnOwner`, `TestEndIsUnavailableAfterAPartitionHasLeftTheGatewaysWithoutANode`, `TestRemovalIsUnavailableAtASuccessorThatSeesNoLostMajority`, `TestRivalWhoseMajorityHasReturnedOutlastsAPromptRestartOfTheOwner`, `TestUnregisteredRivalWhoseMajorityHasReturnedOutlastsTheOwner` | Pass, with 202 |
| `TestEndIsConfirmedAfterOneOfTwoCrashedHostsHasReturned` | Passes unchanged |
| `TestEndIsConfirmed` + `AfterSeveralMembersHaveVanishedWithAHost`, `AfterSeveralMissingMembersHaveJoinedAgain`, `AfterSeveralMembersHaveVanishedWithASilentOwner`, `AtANewNodeAfterTheHoldersHaveCrashedWithResets`, `AtNewNodesAfterTheOldOnesAndAGatewayHaveExited`, `AtANodeThatDidNotWatchTheExitedHolders` | `TestEndAwaitsRetirement` + the same: 202 with an empty roster, then 404 after a retirement. A partition looks the same, so 200 is impossible. |
| `TestMinorityTakesNoRoomInAmbiguousPartition`, `TestMinorityTakesNoRoomWhenSeveralClientsHaveOutages` | `TestJoinsAndMessagesContinueAfterAMinorityHasTakenARoom`, on the same 11 partitions. A takeover cannot consult the store, so it cannot be prevented. |

## Changed

| Test | Reason | Replacement |
|---|---|---|
| `TestEndIsConfirmedAfterSeveralMembersHaveVanishedAtTheOwnersExit`, `TestEndIsConfirmedAfterMembersHaveQuitBeforeTheirNodesFailedSilently`, `TestNewNodeDistinguishesExitedHoldersFromCutOffOnes`, `TestLaterMeetingIsEndedAfterOneOfTwoCrashedStandbysHasReturned`; the cases with two offline members of `TestEndIsConfirmedAfterEveryNodeHasCrashedAndOneHasReturned` and of the ends in `TestRequestsAreConfirmedAfterTheCrashOfOneHost` | Their 200 was a guess from closed connections. | 202, then 404 after a retirement (`checkEndIsPendingUntilRetirement`). All but the last are renamed. |
| `TestRecordOfARivalThatHasExitedExpires` | Records do not expire. | `TestRecordOfAStandbyThatHasCrashedLastsUntilItsRetirement` |
| `TestStoreReturnsToItsInitialSize` | Ended rooms stay while they have a record. | It runs 4 minutes longer, and retires the lost node. |
| The users of `checkRemovalIsPendingUntilAcknowledged` | Their member reaches the owner, so its acknowledgement makes 200 true. | 202 while the client omits `applied`, and 404 once it sends one. `...BesideAMajorityWhoseGatewaySeemedToExitEarlier` got a second member, since a record needs two. |
| `TestRemovalWithoutMediaIsConfirmedOnceTheLostNodesHaveReturned`, `TestEndIsUnavailableBesideARivalWhoseGatewayWasResetEarlier`, one case each of `TestJoinAfterAnUnconfirmedEndDoesNotConfirmItsRepetition` and `TestLostStandbyDoesNotPreventTheRemovalOfLaterMembers` | As above | Their clients omit `applied`, as they did at 59a92dc7. |
| The users of `crashHostBesideOfflineMembers` | Its online members were tied to the dead gateway, and so could acknowledge nothing. | They may use another gateway. |
| `TestAmbiguousPartitionSplitsNoCallAndConfirmsNoFalseRemoval`; in `gateway`, `TestRemovedMemberGetsNoMediaFromAnyNode` and `TestMuteIsConfirmedOnlyWhenNoStandbyWouldUndoIt` | A dropped standby may keep the session of a client that has acknowledged. They relied on the expiry of its grant. | They require that acknowledgement, and in `gateway` the drop. |
| `TestOwnerConfirmsNothingAfterMinorityHasTakenItsClients` | The owner stores the removal. | 202, and one member fewer |
| `TestOwnerFromAnExpiredGrantConfirmsNoResumeBeforeItsClaim` | That grant is dropped, and never takes over. | `TestExpiredGrantThatLacksARemovalTakesNoRoomAndConfirmsNoResume` |
| `TestInheritedHistorySpansPagesAndSkipsLaterMembers`, `TestSecondTakeoverAfterAnOutdatedSnapshotRepeatsNoMessage` | A dropped standby no longer wins the room. | The owner keeps it, and is then killed. The checks of messages are unchanged. |
| `gateway`: the users of `callAdminWithRepetition` | They delayed the reply by the 3 s wait after a standby's replacement, which has gone. | The replies are discarded until the fault. One retires the killed owner before its last request. |
| `gateway`: `TestConcurrentRequestsShareTheReadsOfARoster` | A mute or removal reads only the header. | It expects no read of the log for them, in place of two. |
| `mesh`: `TestOnlyACloseByThePeerIsOrderly` | Only rival records told a close from a reset. | `TestCloseAndResetAreReportedAsDisconnects` |
| `roster`: the three tests of `LostHolders` | The field has gone. | `TestClaimRecordsTheDroppedHoldersInItsOwnWrite`, `TestRivalsOfAnEarlierFormatOpenAsExposureRecords` |
