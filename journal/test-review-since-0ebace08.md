# Review of the tests that changed since 0ebace08

By a reviewer (a model), who wrote none of the changes. It covers each removed or changed line of the tests, scenarios, checkers and harnesses up to 57b04a5a, and the `replaced-tests-*.md` lists of that period.
A verdict comes from reading unless it names a run. No scenario file changed, and no existing test got an expected-failure marker.

## Strictness that was lost, and is restored

| Test | What it no longer found | Now |
|---|---|---|
| Black-box checker, cause of a leave | Any restore was a cause for `timeout` at once. Through `findLeaveCause` it also excused `roster-lost` and a missing member, so a restore could lose its whole backup. | It is a cause only after the 30 s of the member timeout. Two new alterations fail without that. |
| The same, `token-expired` | A restore excused it for a join with a later token too. | Only for a resume |
| The same, rooms with waiting guests | A settled client needed only the right members, so it could miss a change of the room's state. | It must have that version. |
| The same, kinds of changes | A `join` under another version counted as an update in every room. Not listed. | Only in rooms with hidden members |
| `startRoomBeyondBudget` | At 100,000 bytes a second its texts need 2.4 s. `TestNewMessagesDoNotWaitForTheByteBudgetToStoreALostLog` waits 8 s, which was enough to store them again within the budget. | At 20,000 they need 12 s. |
| `TestNodesShareTheBudgetByDemand` | Its timeout also counted the bytes that had already been committed. | The pending bytes at 90% of the budget, plus the earlier 1 s |

Three black-box runs with restores had no violation of the cause of a leave. One of them had 147 `timeout` errors.

## `assertNoNeedlessRejoin`

It is accepted. `recovery.test.js` ran with a mutated `AUDIO_TIMEOUT_MS`:

| Timeout | Runs that fail | Requests |
|---|---|---|
| 400 ms | 4 of 4 | The first had a played gap of 61 to 128 ms, and a lag on the link of 218 to 249 ms. |
| 600 ms | 0 of 4 | Each also had the played gap that the earlier check required, so the new excuse decided nothing. |

So this test does not fix the timeout at 900 ms, and did not before. `protocol/testdata/watchdog.json` does.

## Listed, and as strict as the changed behaviour allows

| Change | Remark |
|---|---|
| The deleted tests and the model's mutant of the commit by reference | The code is gone. `TestEchoedMessagesSurviveEveryHolder` is stricter. |
| One gap and reset where a room loses a holder with the store | The counts are exact, and the texts are still compared. The two checkers allow it in every room after such a loss, so only the tests of `control` require none in a room that kept its holders. |
| `awaitsBudget`, and the larger budgets and timeout of the other data tests | Senders now wait by design. While a room has a backlog, that excuse also hides one starved sender. |
| The black-box checker's replay on a second connection | It covers only a resume that was sent before the first delivery. |
| Both checkers allow a gap as the last delivery before a member's own leave. | It excuses no missing message. They do not check that one is missing, so only tests such as `TestMemberThatResumesAfterTheEndIsToldOfMissedMessages` find a false gap there. |
| The black-box checker's gap `no-notice` | It has no bound, like `lost` and `interruption`. |
| `accept-earlier-tokens` in the tests of a restore | The black-box run does not use it. So it no longer covers a resume after a restore, and has few residents for up to 30 s after one. |
| The rest of the lists for admission, data, recording, standbys, the nonce and bitrate checks, and the mesh version | As the lists say |

## Not listed, and accepted

| Change | Why |
|---|---|
| Format 4 in `TestLaterFormatVersionIsRefused`, `TestFirstFormatOpensWhole` and `TestMemberTimeoutsWaitAfterAnUpgrade` | The same checks, and one more case |
| `controltest.Client` inserts a joining member in the order of IDs. | A non-host sees an admission as a join. The roster is still compared exactly. |
| `runCommand` of the moderation tests returns once the sender of an `end` has left. | The leave is that command's result. |
| The harness discards the datagrams on a link when the SDK changes its port. | A closed port receives none. Scheduled address changes keep them, as before. |
| `SelectGateways` spreads the second choice. | It corrects the generator, and has a new test. |
| The report's cause `distance` | It labels a stall, and excuses none. |
| The expected texts and indexes in `TestDataMessages` and `TestEpochThatRepeatsInALaterGenerationRepeatsNoIndex`, the stub in `TestOneSignalCancelsABackupOrRestoreThatAwaitsTheStore`, and changed signatures and fixtures | They fail or pass for the same cases. |
| `TestResumeAfterARestoreNeedsTheOperatorsConsent` checks after 8 s, not 15. | The test is newer than 0ebace08. It now also requires a final refusal. |
| `TestFaultThatMovesWithItsClientsCostsEachNodeTwoTrials` allows two moves for each node, not one. | The test is newer than 0ebace08. The rule changed on purpose, since one slow client could refute a real fault. No unaffected call may move, as before. |

## A bug that the runs showed

At 81997def, a resume that a restore refuses was confirmed after a further loss of the store, and got a provisional `joined` after a pause of the owner. Both need that fault within the 30 s before the member's timeout.
`go run ./test/blackbox -faults restore-backup,wipe-store -rounds 2 -seed 7004` shows the first, through a check that this review did not change.
