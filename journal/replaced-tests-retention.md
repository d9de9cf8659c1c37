# Tests replaced with the message mirrors

| Test | Reason | Replacement |
|---|---|---|
| `TestLossOfTheStoreWithTheOwnerIsReportedIfTheRoomHadMessages` | It required the loss of a message that the standbys now keep. | `TestChangeOfOwnerDuringALossOfTheStoreLosesNoMessage` requires the message. `TestLossOfEveryCopyOfAMessageIsReported` keeps the gap, and none for a newcomer. `TestMemberThatVanishesAfterShowingItsPositionCausesNoGap` keeps the room without messages. |
| `TestOpenFindingsRepeatNoMessage` | Fixed | `TestTakeoverDuringALossOfTheStoreCausesNoGap`: the same, without its marker |
| The store loss in `TestRandomHistoriesGiveAGapExactlyForMissedMessages` | `Rewrite` is deleted. | A report. The checks are unchanged. |
| The checker's case "gap after a store loss" | That is a violation now. | Six cases, by which copies were destroyed |

The checker no longer lets a gap excuse a message that has a copy. It is laxer in three ways, each only for a message whose every copy was destroyed:
the gap may follow its position; the gap is not yet due while its absent sender has not timed out; and the index may fall after the gap.
