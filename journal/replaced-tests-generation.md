# Tests replaced by generations and retirement

Behaviours changed on purpose: (1) no timeout ends the wait after a loss, and all rooms wait; (2) revocations have no copies, and earlier tokens are refused;
(3) an ended room's copy stays with its final holders; (4) an unreported room ends; (5) a node's record stays until it is retired; (6) numbers are unique within a generation.

| Test | Reason | Replacement |
|---|---|---|
| `TestRoomWaitsForItsUnreachableNodes` | 1 | The same; the unrelated room waits too, and opens afterwards. The case in which every other process restarts sets `store.expects_data`. |
| `TestRosterSurvivesNewcomerWhenNoReachableProcessKnowsOfTheRoom` | Fixed | The same with `store.expects_data`, unmarked. `TestRoomThatWasCreatedTwiceEndsWithOneRoster` is unchanged, without it. |
| `TestWaitForSilentNodesEnds`, `TestRestorationEndsWithoutFailedNode`, `TestRestorationWaitIgnoresOtherClocks` | 1 | `TestOnlyRetirementEndsTheWaitForSilentNodes`, `TestGenerationOpensWithoutARetiredNode`, `TestGenerationIgnoresTheClocksOfNodes`. A gateway's skew is no longer covered: it dates the token limit, as it does revocations. |
| `TestMembersLearnThatNoCopyIsLeft`, `TestScanAdoptsAStaleCopyWhoseLastHoldersHaveExited`, `TestLeaveWithoutStandbysIsCopiedWhenPeersReturn`, `TestRoomThatIsEmptyAtItsTakeoverGetsStandbys`, `TestRemovalHoldsAgainstEveryEarlierToken`, `TestCancellationInAnEmptyRoomSurvivesLossOfItsOwnerAndTheStore`, `TestBackupNamesTheNodesThatItAwaits` | 1 | The same, with the dead nodes retired. The first two have shorter deadlines. |
| `TestAwaitedRoomOutlastsDeletionInItsBucket`, `TestAwaitedRoomOutlastsDeletionOfEarlierMeeting` | 1: nothing is deleted during the wait | `TestOnlyRetirementEndsTheWaitForSilentNodes` (12 minutes), `TestLostRoomDoesNotCountAsDeletedAfterADeletionInItsBucket` |
| The tests of `scan_restart_test.go`, `TestRevocationSurvivesADrainThatReachesNoPeer` | 2 | The same faults. Each revoked token is tried and must be refused, where keys were counted. `…WhileTheScanningNodeRuns` is unmarked. |
| `TestRemovalSurvivesLossOfStoreAfterAllNodesRestartTogether`, both `TestRemovalThatWasLoadedFromTheStore…` | 2 | The same; the refusal is `token-expired` with its cause |
| `TestLogOfEndedRoomOutlivesRollingRestart`, `…SuccessiveCrashes`, `TestDrainWaitsUntilThePeerHasItsEndedRooms`, `TestHoldersThatDrainTogetherWaitForAPausedPeer`, `TestDrainedHoldersTransfer…`, `TestEndedRoomSurvivesADrainThatReachesItsTimeout`, `TestCopyThatAResetHasDiscardedIsSentAgain`, `TestStandbyPassesAnEndedRoomToTheOneThatMissedItsEnd` | 3: every copy is destroyed before the loss | None. `TestStandbyRestoresLogOfEndedRoom` now waits the whole 10 minutes. |
| `TestStandbyThatMissedTheEndOfARoomGetsItsCopy` | 3 | `TestEndOfARoomPrevailsOverTheStandbysThatMissedIt`: the same outages, and the owner survives. New: `TestEndPrevailsOverAStandbyThatWasCutOffLongBeforeTheLoss`. |
| `TestWaitingWebhooksSurviveADrainThatReachesNoPeer` | 3 | `TestWaitingWebhooksSurviveLossOfStore`: the drain reaches a standby |
| The three tests of copy requests, `TestOutdatedCopyDoesNotReplaceTheHoldersOfALaterOne`, `backup/history_test.go` | Deleted mechanisms | None |
| `TestStoreDoesNotContinueWithoutAReplacedMembersWrites` (expected failure) | The store continues, as a new generation | `TestIncompleteRecoveryWaitsForAnOperator`: the same disks on real processes; nothing is served until an operator acts, and the old roster never is. Also `TestIncompleteRecoveryStartsAGeneration`. |
| `restoration/guard_test.go` | Moved | `generation/guard_test.go` |
| `TestRoomThatItsOwnerHasForgottenIsAdopted` | 4; copies last 10 minutes, not 9 | `TestUnreportedRoomEnds`: within 1 s, not 2 minutes |
| The simulator's `copyTracker` | 4 | A header on a rolled-back disk counts as a copy only once a node has reported it. This excuses more: a room whose holders all end, and whose old disk happens to be current. It also sees the copies of released rooms. |
| `TestOpenFindingsKeepTheRoster` (expected failure) | Every copy is destroyed in both scenarios | They are replayed unmarked. The checker requires that the clients are told. |
| `TestStoreReturnsToItsInitialSize`, `TestDrainedNodeWithRoomRegistersAgainAfterWipe` | 5 | Exact counts with the new keys; active records are counted |
| `TestSecondRestore…SkipsMoreEpochs` (two), `TestOlderBackupContinuesAboveNewerOne…` (an hour after; without history), the end of `TestRestoredClusterResumesItsMembers` | 6 | `TestEachRestoreStartsAGeneration`. The process test checks the generation, and the client's roster and media after the second restore. |
| `TestRestoreCompletesAnInterruptedRestore`, `TestRestoreKeepsTheRevisionsOfEqualKeys`, `TestNoFlippedBitChangesTheRestoredStore` | A restore writes a generation | The same, for every other key |
| `TestResumeTokenOfDeletedRoomOpensNoNewerMember`, `deleteRoomAsOlderProgram` | Releases do not mix | The nodes restart after the earlier release's deletion, as in the upgrade |
