# Audit of the tests since 7f5a4ee

A model that had written none of the changes read each line that tests, checkers, scenarios, harnesses and synthetic clients have lost since 7f5a4ee.
It also read the removed lines of each commit, which show the tests that were added later and then eased.

## Weaker, and restored

The product passes all but the first and the last two.

| Test | What was lost | Commit |
|---|---|---|
| `TestRecoveryDeadlines` | Missing video caused no rejoin for 2.55 s. The bound fell to 1.8 s, and to 2 s in the simulator. See below. | eb6a136 |
| `watchdog.test.js` | A member without the right to subscribe expects no audio. The node decides that now, and neither its tests nor the Go SDK's noticed the removal of that rule. `TestMemberWithoutTheRightToSubscribeExpectsNoAudio` does. | fc5e308 |
| `TestLinkJustUnderTheNextLayerRarelySwitchesOrStalls` | The workload of 4 rooms, which passes on seeds 20 to 27 | e90b721 |
| `TestMuteIsConfirmedOnlyWhenNoStandbyWouldUndoIt` | The takeover without the store | 58ca5cf |
| `TestOwnerOfDeletedRoomDisturbsNoLaterCall` | The clock step of 1 hour | 44d036a |
| `TestRestorationWaitIgnoresOtherClocks` | The skew of a gateway's clock | e574dd6 |
| `TestRemovalWithoutMediaIsConfirmedOnceTheLostNodesHaveReturned` | The cluster of 9 nodes | 7650d5e |
| `TestBackfillDoesNotWaitForAnOlderNode` | Older peers from the start of the call | 22c32dc |
| `TestMinorityTakesNoRoomFromLiveOwner` | All six original cases fail since a deliberate change, and four had no successor. They are now in `TestMinorityTakesNoRoomInAmbiguousPartition`, and pass `TestAmbiguousPartitionSplitsNoCallAndConfirmsNoFalseRemoval`. | 51599d7 |
| `firefox-navigation.test.js` | The leave's reason. The test is marked because its fix was undone. | 65bee5e |

## Open: a rejoin for video comes earlier than at 7f5a4ee

With all video dropped, the viewers request an ICE restart after 2.33 to 2.49 s. If a sender without audio misses a takeover, they do after 1.94 s. The watchdog's timeout is 2.8 s, and counts from the watermark.
That is the last instant for which the viewer has proof, and so earlier than the fault. Promise 3 holds, and the cost is an ICE restart for video that would have returned in time.

No fix was tried: a longer timeout would miss the 3 s whenever the watermark is current. `TestMissingVideoCausesNoRejoinLongBeforeItsDeadline` has the bound of 7f5a4ee, as an expected failure.

## Wrong, and corrected

| Where | Defect |
|---|---|
| `controltest.Client.Send` | It sent on a connection that the client had lost or closed. No test depended on that. `TestClientSendsNothingOnALostConnection` fails without the correction. |
| `TestNodeAtItsEgressLimitLowersQualityInsteadOfPausing` | It required protected sessions on a single node, so it could never have passed. The convergence check now expects none there, and the test is otherwise unchanged. |

## Changed on purpose

| Change | Why it stays |
|---|---|
| `TestEstimateRecoversAfterVideoPause`, `TestTakeoverDuringClientOutageNeedsNoNewSession` and `TestOutageOfOwnLinkKeepsSession` allow one ICE restart. | [Promise 3 needs the request](bugs/own-link-causes-ice-restart.md). This is weaker than at 7f5a4ee, and a known issue. |
| The watchdogs' waits of 2 to 7.5 s, and the checker's cancelled rejoins, are gone. | Those waits broke promise 3. The checker counts only a request, and limits each rejoin to 5 s. |
| `TestStallOfOverloadedOwnerCausesNoRejoin` is gone. | `TestStallOfOverloadedNodeKeepsTheFailoverDeadline` fails on a rejoin whose media returned in time. |
| `TestLossOfEveryStoreDiskBreaksNoPromise` exempts one rejoin from the 5 s. | 7f5a4ee had no such limit, and an open scenario shows it. |
| The store keeps 5 floors, a drained node stays listed, and a typed letter starts no device. | Each test asserts the new behaviour as exactly. |
| The tests of four undone fixes are gone or marked: 28243da, 393f2f4, 1d98f46 and 2ff6494. | Each bug has a marked test. |

## Kept elsewhere, or as strict

| Removed | Successor |
|---|---|
| The webhook sender's order, retries and counters | `TestFailedEventIsDroppedAlone` and the other tests of `outbox_test.go` |
| `TestConnectionBeyondTheLimitIsRefused` | `TestJoinBeyondTheConnectionLimitIsRefused` |
| `TestEgressLimitFollowsWorkerDemand` | `TestEgressLimitIsSharedAmongReceiversOfAllWorkers`, which asserts receivers on two workers |
| The old watchdogs' other cases | `protocol/testdata/watchdog.json`, `rejoin-deadline.test.js` and `rejoin_bounds_test.go` |
| The tap's list of blocked streams | The gap in the aligned transport-wide sequence |
| The earlier forms of four edited scenarios of the search | They pass too. |

`calls.go`, `roster.go` and `call.test.js` became stricter. `random_faults_test.go`, `faults_test.go` and `sdk.test.js` only moved code, and the default search draws the same schedules.
Commits c4d7093 and b31d827 edit only marked tests, so that they fail. They also unmark one case that passes.

## Known issues and markers

Each test that the README names exists and is marked, and each marked test has a row. No test of 7f5a4ee is marked.
All marked Go tests fail except `store-waits-for-wiped-member-7100805.yaml`, which [passes without a fix](bugs/open-search-findings.md#seed-7100805-passes-without-a-fix).
All marked JavaScript tests fail, but `firefox-upper-layer.test.js` only in 1 of 2 runs. Five rows have no test: three of Chromium, and two that need the binary of 7f5a4ee.
