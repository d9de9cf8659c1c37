# Tests replaced when resumes began to commit

Four behaviours changed on purpose: (1) an owner without a commit answers a resume provisionally, where it refused or confirmed; (2) in a partition the store's side goes on serving; (3) a connection stays open for 3 s after `left`; (4) a client gets a snapshot after 1,024 missed changes, not 8,192.

| Test | Reason | Replacement |
|---|---|---|
| Every user of `checkResumeIsRefused` | 1 | `checkResumeIsNotConfirmed`: it checked the first reply, and now checks every reply for 10 s or until an error. Only a provisional `joined` is newly allowed. |
| Every user of `checkResumeIsConfirmed` | 1 | `checkResumeIsAccepted`: the `joined` must also be provisional exactly while the store is down. |
| `TestSupersededOwnerRefusesAClient…`, three `TestUnclaimedOwnerRefusesAClient…` | 1 | Renamed `…ConfirmsNoClient…`, with the same faults and the check above |
| `checkRemovalIsTrue`, `checkResumeAfterStandbyResets`, `TestRivalWhoseMajorityHasReturnedConfirmsNoResume`, `TestSuccessorOfARivalConfirmsNoResumeWithoutAMajority` | 1 | The same, ignoring a provisional `joined`. The second runs 2 s longer. |
| `TestClientsReturnFromAnOutageThatBeginsAtTheFailover` | 1 | Every returning client attaches; a minority of them was refused before. |
| `TestRemovalIsUnavailableAtASuccessorThatSeesNoLostMajority` | 1, 2 | Its precondition was that the client is attached to the cut-off standby, and is now that it is not confirmed. The expected answer is unchanged. |
| `TestOwnerConfirmsNothingAfterMinorityHasTakenItsClients` | 2 | `TestStoresSidePrevailsAfterMinorityHasTakenItsClients`: same faults. The newcomer and the reachable members share a call, the removal is confirmed only with the client's leave, and the separated client is never confirmed. |
| `TestMembersOfACutOffOwnerDoNotTimeOutAfterItsStandbysHaveRestarted` (an expected failure) | A stated limit | `TestMembersOfACutOffOwnerKeepTheirMediaAndLearnOfTheirTimeout`: same faults, no confirmation, media continues, and `left` follows the healing. |
| `TestRemovedMemberGetsNoMediaFromAnyNode` | 3 | Its socket sends `applied` before the close is checked. `TestConnectionWithoutAppliedClosesThreeSecondsAfterLeft` covers the other case. |
| The checker's `maxLogLength` | 4 | 1,024, the documented limit |

The marker is gone from `TestOvertakenAttemptIsDiscardedAfterAllHoldersHaveCrashed`, `TestSupersededResumeTokenExpires`, `TestUnclaimedOwnerWithMostNodesConfirmsNoResumeAfterALeave`, `TestUnclaimedOwnerConfirmsNoResumeAfterItsClientHasChangedSidesSilently`,
`TestMemberWithoutMediaResumesAtAnOwnerWithoutStandbysAndStore`, `TestCallContinuesAfterAClientOutageThatBeginsAtTheLossOfTheStandbys` and `TestMemberResumesAtAnUnclaimedOwnerAfterTheLastSenderHasQuit`. `leave_intent_test.go` is now `leave_test.go`. No test was deleted.
