# Replaced tests: harmless rejoins

Each asserted a behaviour that [the new rule](harmless-rejoins.md) changes on purpose.

| Test | It asserted | Its replacement asserts |
|---|---|---|
| `TestOverloadedNodeRestartsICEOnlyForABrokenPath` | Only an overloaded node spares a working path the restart. | `TestRejoinRestartsICEOnlyForAPathThatDoesNotAnswer`: every node does, and a broken path gets its restart within 400 ms. |
| `TestInheritedSessionSkipsGenerationsAndAwaitsTheMove` | The move times out after 10 s. | The same for a client that has answered. `TestMoveTimeoutWaitsForAnAnswerOfTheClient` covers the other. |
| "an ICE restart that restores nothing is followed by a new session" | A new session is requested 3 s after one offer. | The same, while the owner answers each repetition, as a real one does. "an outage of the uplink during a rejoin keeps the session" covers an owner that does not. |
| Eight cases of `protocol/testdata/watchdog.json`, on the restart's timeout | It runs on the wall clock, and outages renew it. | Eight cases with the same 3 s and backoff on the contact clock. In every case, the output `restart` is now named `keep`. |
| `TestTakeoverDuringClientOutageCausesNoRejoinOfTheOthers`, `TestTakeoverDuringClientOutageNeedsNoNewSession`, `TestTileOfUnreachableSenderCausesNoRejoin`, and the expected failure `TestOutageThatBeginsJustBeforeATakeoverCausesNoRejoinOfTheOthers` | The listeners of an offline sender do not rejoin at a takeover. | `…RestartsNoPathOfTheOthers` and `…RestartsNoPath`: at most one rejoin, which ends within 300 ms, without an ICE restart or a new session. |
| `TestMemberWithOnlySignallingCostsTheOthersAtMostOneRejoin`, `…NoRejoin` | At most one rejoin with an ICE restart, and none at a drain. | `TestMemberWithOnlySignallingRestartsNoPathOfTheOthers`: at most one such brief rejoin, or two at a drain, and no ICE restart. |
| `TestSenderThatReturnsWithoutMediaAfterATakeoverCausesRejoinByTheDeadline` | The listener rejoins within 1 s of the sender's return. | It rejoins within 1 s of the takeover, and the sender's own rejoin outlasts its return. |

The last three rows allow rejoins that the old tests forbade. That is the cost of deleting the proofs of absence. An independent tester (a model) confirmed that they are weaker in this, and stricter about ICE restarts.

`TestRejoinEndsWhenASuspendedOwnerContinues` lost its marker. A beacon behind an offer now counts as sent after that offer's request, which corrects the offset of a clock that has stopped.
