# An idle owner was taken over only after 2 s

**Found by** two independent testers (models), on real processes.

**Symptom.** A nearly idle owner hung after a stall, or stopped receiving just after a takeover. Audio stopped for 2.1 s instead of 0.5 s, and every client rejoined. An owner that kept stalling for 1.4 s never lost its room.

**Cause.** The [timeout against cascades](overload-spreads-by-takeovers.md) needed only a burst or three stalls, and one late reply. It used no evidence of CPU load.

**Fix.** That timeout is reverted, for lookups too, so the limit is 450 ms again. A node still measures its CPU while its probes are late, and tests no media path while it is saturated.

**Cost.** The cascade is open again, and its test is an expected failure again.

**Failed attempt.** The owner reported whether its workers' CPU demand exceeded 85%, and only then got 2 s. The testers' five cases passed, with gaps of 0.5 to 0.6 s.

| Needless takeovers | 450 ms | 2 s | 2 s above 85% |
|---|---|---|---|
| Four real nodes on one core with 16 busy loops, one killed; seeds 1 to 3 | 170, 38, not run | 5, 19, 29 | 12, 0, 20 |
| Seeds with any, of ten in the CPU model | Not run | 2 | 6 |

For that column the model's workers reported busy time, which alone raised the 2 to 4. The modelled control loop stalls while the workers' demand is 23 to 50%, so the cascade's test failed.
Scaling the demand to the inherited members changed nothing. A further attempt should measure the control loop's busy time too. Any such timeout exceeds the promised 450 ms when a saturated node hangs.

That attempt was committed as 625d37d and reverted too, after an independent tester (a model) had measured it on real processes.

| Case | With it | Without it |
|---|---|---|
| One of three nodes runs out of CPU gradually, beside idle standbys: audio loss | 12, 21, 16, 0.1% | 0.8, 0.1, 0.1% |
| The same: rejoins | 1,689, 2,635, 2,170, 14 | 33, 5, 12 |
| Every node is saturated, and one is killed or hangs: needless takeovers in 8 runs | 175 | 1,598 |
| The same: audio loss | 45 to 62% | The same range |
| A saturated node hangs: audio gap | 2.4 s | 0.64 s |

The takeover after 450 ms is what moves calls off a slow node. Our wrong guess was that fewer takeovers mean better calls: where every node is saturated, the members heard no more with the longer timeout. A hang in that state broke promise 3 either way, with 20 to 101 violations in 4 of 5 pairs of runs.

**Test.** `TestOwnerWithSpareCPUIsTakenOverWithinDampedTimeout`. Its three cases failed before.
