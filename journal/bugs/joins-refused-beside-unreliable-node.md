# Joins are refused beside a node that has paused once

**Found by** an independent tester (a model), with real processes. Three nodes with a limit of 100 held 120 participants. One paused for 0.7 s and was taken over.
Joins to existing rooms then got `no-capacity` for about 113 s, although that node was empty and ready. After a kill and restart instead, they did not wait.

**Cause.** A node that loses a room while running reports `IsUnreliable` for two minutes ([scale.md](../scale.md), section 2). It receives no relocated room, and ranks after a full peer as a standby.
So the other two reserve their remaining capacity for each other. If one of them crashes, the other stays over its capacity for the rest of the two minutes.

**Earlier attempts.** One run each in virtual time, with 180 participants on three nodes of 150. The joins start 10 s after the pause.
In the last column the node pauses six more times, 46 s apart, and four newcomers try to join before each pause.

| Change | Joins after one pause | Survivors' participants after a crash | Rooms taken over at further pauses |
|---|---|---|---|
| None | Wait for the two minutes | 0 and 180 | 8, none within the two minutes |
| Relocations accept an unreliable node | Wait 4 s | Within capacity | 24, four at each pause |
| A full standby ranks after a degraded one | Still refused | 30 and 150 | 0, but 15 at the first pause after a crash |
| The period is 30 s | Wait 27 s | 0 and 180 after 20 s | 4, at the first pause |

None was kept. Each gives running calls to a node that goes on pausing, and existing calls come before newcomers.
Until its second pause, such a node looks like one that has paused once, and at 400 nodes the takeovers of one machine came 10 to 50 s apart.
The fault search and the cascade benchmark were not run on these changes.

The first row shows a limit of the present rule: a pause of over 600 ms does not extend the period of a node that owns no room. Such a node gets calls again every two minutes.

**Fix.** What refuses the joins is the reservation, so the standby duty moves and no call does. `rebalance` makes the unreliable node the first standby of a room whose present one would end above 90% after the owner's failure.
That is the second attempt with a margin, without which the peers stayed exactly full. The rank returns to a healthy peer only below 80%, so that it does not alternate.
A node with a present fault or a short stall in the last minute is left out, like the one in scale.md. So is one that reaches no client: a first version gave 46 participants to a node whose media was blocked.

| Case | Before | After |
|---|---|---|
| The tester's script, on real processes | Joins wait about 113 s | 0.0 s |
| Three nodes at 40% or 55%, or five at 70%, in virtual time: 12 joins | 0 admitted within 15 s | 12 |
| Three nodes at 40%, and a crash | A survivor has 180 of 150 | Within capacity |
| Four nodes in two zones at 60%: 12 joins | 0 | 3 and 6 |
| `BenchmarkCascade` | No needless takeover, 161 rejoins | The same |
| `search`, 3,000 schedules from seed 990000 | All pass | All pass |

Of 1,500 extended schedules from seed 991000, which execute every statement of the new rule, four fail. They fail without it too.

**Cost.** The ICE restarts of the rebalancing come at once instead of after two minutes. With more than three nodes, each further pause replaces that standby and repeats them: five nodes at 65% made new appointments after every pause, against none before, with no rejoin.
If an owner crashes and the node then goes on pausing, the rooms that it inherited are taken over again, and end on the overloaded survivors as before. Five pauses caused 23 takeovers instead of 7 on three nodes, and 37 instead of 16 on five, with no rejoin.

**Open.** A node in an owner's zone does not replace a first standby in another zone, so with two zones half of the owners get no relief. Only moving calls to it would help, which is the first attempt.

**Tests.** `TestExistingRoomAdmitsMemberBesideANodeThatHasPausedOnce` and `TestCrashOverloadsNoPeerBesideANodeThatHasPausedOnce` fail without the fix. `TestExistingRoomsAdmitMembersBesideAPausedNodeOfAnOwnersZone` is the expected failure.
`TestRefusedJoinsMoveNoCallToANodeThatPausesRepeatedly` fails with the first and the third attempt, and `TestExistingRoomAdmitsMemberTwoMinutesAfterANodeHasPaused` bounds the wait.
