# Joins are refused beside a node that has paused once (open)

**Found by** an independent tester (a model), with real processes. Three nodes with a limit of 100 held 120 participants. One paused for 0.7 s and was taken over.
Joins to existing rooms then got `no-capacity` for about 113 s, although that node was empty and ready. After a kill and restart instead, they did not wait.

**Cause.** A node that loses a room while running reports `IsUnreliable` for two minutes ([scale.md](scale.md), section 2). It receives no relocated room, and ranks after a full peer as a standby.
So the other two reserve their remaining capacity for each other. If one of them crashes, the other stays over its capacity for the rest of the two minutes.

**Attempts.** One run each in virtual time, with 180 participants on three nodes of 150. The joins start 10 s after the pause.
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

**Tests.** `TestExistingRoomAdmitsMemberBesideANodeThatHasPausedOnce` and `TestCrashOverloadsNoPeerBesideANodeThatHasPausedOnce` are expected failures.
`TestRefusedJoinsMoveNoCallToANodeThatPausesRepeatedly` fails with the first and the third change, and `TestExistingRoomAdmitsMemberTwoMinutesAfterANodeHasPaused` bounds the wait.
