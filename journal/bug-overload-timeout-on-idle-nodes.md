# An idle owner was taken over only after 2 s

**Found by** two independent testers (models), on real processes.

**Symptom.** A nearly idle owner hung after a stall, or stopped receiving just after a takeover. Audio stopped for 2.1 s instead of 0.5 s, and every client rejoined. An owner that kept stalling for 1.4 s never lost its room.

**Cause.** The [timeout against cascades](bug-overload-spreads-by-takeovers.md) needed only a burst or three stalls, and one late reply. It used no evidence of CPU load.

**Fix.** The owner reports whether its workers' CPU demand exceeds 85%, and only then gets 2 s from standbys and lookups. An older node reports nothing, and keeps 450 ms.
The testers' five cases pass, with gaps of 0.5 to 0.6 s and no rejoin.

**Cost.** A late node that is out of CPU and then hangs is taken over after 2 s, beyond the promised 450 ms, and its clients rejoin. `TestOwnerThatIsOutOfCPUIsTakenOverWithinDampedTimeout` is an expected failure for that; it passes without the timeout.

**Still open.** The cascade remains before the smoothed demand reaches 85%, when only the control loop lacks CPU, and when a reply is 2 s late. Its test is an expected failure again.

**Attempts.** The timeout was first reverted, which brought the whole cascade back. The last column is from a prototype of the fix. The runs are few and vary widely.

| Needless takeovers | 450 ms | 2 s | 2 s above 85% |
|---|---|---|---|
| Four real nodes on one core with 16 busy loops, one killed; seeds 1 to 3 | 170, 38, not run | 5, 19, 29 | 12, 0, 20 |
| Seeds with any, of ten in the CPU model | Not run | 2 | 6 |

For that column the model's workers reported busy time, which alone raised the 2 to 4; that change of the model was not kept. The modelled control loop stalls while the workers' demand is 23 to 50%, so the cascade's test failed.
Scaling the demand to the inherited members changed nothing, and was left out. A further attempt should measure the control loop's busy time too. Any such timeout exceeds the promised 450 ms when a saturated node hangs.

**Test.** `TestOwnerWithSpareCPUIsTakenOverWithinDampedTimeout`. Its three cases failed without the CPU condition.
`TestOwnerWithSaturatedWorkersKeepsItsRoomUntilItHangs` and `TestRoomIsNotClaimedWhileAllItsHoldersAreSaturated` fail without the timeout, with 1 and 80 needless takeovers. Their workers now report busy time as well as late probes.
