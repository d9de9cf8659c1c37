# Tests replaced when the store began to order data messages

Three behaviours changed on purpose: (1) reliable messages wait for the store and not for standbys; (2) the loss of holders loses no stored message, so no `dataGap` follows it; (3) an owner without the store echoes nothing.

| Test | Reason | Replacement |
|---|---|---|
| `TestOwnerEchoesNothingThatAStandbyCouldLose` | 1 | `TestEchoFollowsTheCommitWhateverTheStandbysHave`: same faults, and no gap |
| `TestStandbyFailureDelaysDataOnlyWhileItCanTakeOver` | 1 | `TestStandbyFailureDelaysNoMessage`: 50 ms, where a hang was allowed 3.6 s. Its two cases without the store are below. |
| `TestOnlyNodeRelaysDataWhileTheStoreIsDown`, `TestMessagesContinueAfterATakeoverWhileTheStoreIsDown` | 1 | `TestOnlyNodeDeliversDataAfterAStoreOutage`, `TestMessagesWaitThroughATakeoverWhileTheStoreIsDown`, `TestUnreliableMessagesBypassTheStoreAndAreNotReplayed` |
| `TestGatewayThatRestartsWithoutTheStoreFindsItsRooms`, `TestMembersResumeAtAnotherGatewayDuringStoreOutage`, `TestReplacingJoinInAStoreOutageDoesNotBlockAResumeAtANewOwner` | 1 | The same, with an unreliable message as the proof of a working connection |
| `TestFullBacklogDisconnectsSendersAndLosesNothing`, `TestLeaveWaitsForTheMembersAcceptedMessages` | 1; the limit is 4 MiB | The same, with a store outage in place of a paused standby, on both sides of the limit |
| `TestLossOfEveryHolderIsReportedOnceToEarlierMembers`, `TestHistoryThatNoNodeHoldsIsReportedAsLost`, `TestFirstSnapshotOfARecoveredRoomCarriesTheLoss`, `TestOutdatedLogOfAStandbyIsDeliveredWithAGap`, `TestMemberWhoseJoinWasNotReplicatedMissesNoLaterMessageSilently` | 2 | The same faults with every message and no gap: `TestLossOfEveryHolderLosesNoMessage`, `TestHistoryThatNoNodeHoldsIsLoadedFromTheStore`, `TestCrashOfARecoveredRoomsOwnerLosesNoMessage`, `TestOutdatedStandbyDeliversEveryEchoedMessage`, `TestMemberWhoseJoinWasNotReplicatedMissesNoLaterMessage` |
| `TestStandbyThatTakesOverDuringTheCopyReportsTheGap` | 2 | `TestHistoryThatNoNodeHoldsIsLoadedFromTheStore`; for texts outside the store, `TestMemberAwaitsPayloadsWhoseHoldersAreUnreachable` |
| `TestInventedIndexIsReportedOnlyToItsMember` | 2 | The same; the other member now gets no gap after a takeover either |
| `TestResetsThatLookLikeTheExitOfAStandbyLoseNoMessage` | 3 | The same; in the case without the store, nobody may get the messages |
| `TestMemberWithARivalsIndexGetsTheMessagesAcceptedWhileItWaited`, `TestReplacedStandbyRepeatsNoIndexOfTheOtherStandby` | 3 | `TestMembersWhoFollowBothStandbysMissNoMessage`: same faults, all messages, rising indexes, no gap. It no longer says which standby wins. |
| `TestMemberWhoJoinsAtTheNewOwner…`, the five `TestMemberWhoJoinsDuringALongInheritance…`, the three `TestMemberWhoJoinedDuringAnInheritance…`, `TestTakeoverDuringAnInheritanceFetches…`, `TestSecondRecoveryFetches…`, the six `TestNewcomerGetsAGap…`, `TestAnsweredHolderCausesNoGap…` | 3: each needs an old owner that echoes beyond a partition | `TestPartitionOfAllHoldersLosesNoMessage`: the same partition, a newcomer, and eight further faults; exact messages and no gap. Its partition lasts at most 15 s, since the separated member times out later. Expiry is in `TestOnlyMemberThatMissedExpiredMessagesIsTold`. |
| `TestOverlappingFaultsLoseNoMessageSilently`, `TestOverlappingKillsRepeatNoMessageBeforeAGap` | Stricter | `TestOverlappingFaultsLoseNoMessage`, `TestOverlappingKillsLoseAndRepeatNoMessage`: same seeds and faults; all members get the same messages once, and no gap |
| `TestRandomPartitionLosesNoEchoedMessage`, `TestRandomPartitionsGiveEachNewcomerOnlyTheLaterMessages`, `TestNewMessageThatOvertakesTheRepeatsSkipsNone` | Stricter | The same, without their excuses for gaps and repeats |
| `TestMessagesThatAnOwnerHasEchoedAloneSurviveItsCrash`, `TestStoredMessagesExpire`, `TestStoredMessageRetentionCountsFromDelivery` | The summary key, which has no text, outlives the messages | The same, ignoring that key. The first waits 90 s in place of 60 s for the deletion, which is now batched. |
| `TestEchoedMessagesSurviveAPreviousOwnerThatStaysUnreachable` | Fixed | Unchanged, without its expected-failure marker |

`TestNewStandbyFetchesTheHistoryFromTheOtherStandby` and `TestNewOwnerFetchesTheLogOfTheOtherStandby` are only renamed. The pacing tests count payload messages where they counted replicated ones.
