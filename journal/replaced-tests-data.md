# Replaced tests: data messages and the room's history

## The commit by reference is deleted

| Test | Replacement |
|---|---|
| `TestReferenceNeedsAStandbyAndEveryAcknowledgement`, `TestReaderAwaitsAPayloadUntil…`, the model's mutant "reference precedes the acknowledgements" | None: the code is gone. `TestUnencryptedEntriesOfAnEarlierReleaseOpen` reads a stored reference. |
| `TestReferencedPayloadsFollowTheRoomToNewHolders`, `TestMemberAwaitsPayloadsWhoseHoldersAreUnreachable` | `TestEchoedMessagesSurviveEveryHolder`, which allows no gap |
| `TestRandomFaultsLoseNoReferencedMessage` | `…LoseNoMessageBeyondTheByteBudget`: the same faults and seeds. The texts must now fit the budget in time, so that is 10,000 bytes a second and the wait 60 s, not 1,000 and 20 s. |
| `startRoomWithReferences` | `startRoomBeyondBudget`, likewise with a budget that the texts exceed but pass |
| `TestNodesShareTheBudgetByDemand` | Separate cases for entries and bytes. It now also requires 90% of the bytes to be used. |
| `TestOnlyMemberThatMissedExpiredMessagesIsTold` | Unchanged, with a budget that lets its 4.4 MB commit while the member is offline |
| The checker allowed a gap after two nodes had ended beyond the budget. | It does not. |
| The search required every echo within 5 s. | It still does, unless the cluster has used 70% of its byte budget in those 5 s, and the room has committed only older messages. |

## A room that loses a holder with the store forks

These expected no gap there. They now expect exactly one, and still every message: `TestAbsentSenderWhoseMessagesSurviveCausesNoGap`, `TestRestoreOfABackupCausesAGapOnlyWhere…`, `TestSenderThatIsRemovedDuringTheLoad…`, `TestMemberThatVanishesAfterShowingItsPosition…`, `TestReferencedMessagesSurviveALoss…` (all renamed), one case of `TestLostMessageOfTheServerAPIIsReported`, and four faults of `TestChangeOfOwnerDuringALossOfTheStoreLosesNoMessage`, which now counts resets too.

`TestMessagesOfAReturningSenderWaitUntil…` is now `…DoNotWaitForAHungStandby`.

The simulator's checker allows a gap, and the black-box checker a reset, after any loss of the store and a node. In return, a destroyed message's gap may no longer await its sender's timeout.

## Others

- `TestEventsAreDroppedOnlyAfterTheRetryPeriod` and `TestFailedEventIsDroppedAlone` wait an hour, not 5 minutes.
- `TestDataIsPacedByItsEncodedSize` supplies echoes, which the new window needs. Its limits are unchanged.
- The black-box checker took a replay for a duplicate, although the protocol prescribes it: a client had sent its resume on one connection before another delivered the message. It allows only that case, once for each connection, and never for an SDK.
- Both checkers allow a gap as the last delivery before a member's own leave. It reports messages that were silently missing before.
