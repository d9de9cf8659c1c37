# Two owners together exceed the estimate

An independent reviewer (a model) found it in simulation, by adding up the bytes that the checker counts for each node apart. It is fixed for a drain, and for most partitions.

**Symptom.** In 8 of 1,600 extended schedules, a receiver was sent over 110% of the highest estimate among the nodes that were sending, and 117% at most (seed 96000372).
One drain suffices on full 700 kbps links: four of six seeds exceeded 110%. None of the six did with a kill, or without a fault.

**Cause.** The old owner still sends after the new one has started, and each stays within its own window. In seed 96000372, 160 of 710 kbps came from the old epoch. The product's code was not traced.

**Fix.** In a drain, [the old owner stops its video](drain-overruns-slow-link.md).
An owner that is cut off does not know of its successor, and sends video until 150 ms after its last input. The new owner added a probe and keyframes to that.
Now its pacer waits those 150 ms from the connection, if the replica says that the demand is over 80% of the estimate. Audio does not wait.

| The test's scenario on 60 seeds | Runs over 110%: before, after | Mean of the longest video gap |
|---|---|---|
| `isolate-peers` | 44, 1 | 1,179, 1,085 ms |
| `kill` | 0, 0 | 858, 919 ms |
| `pause` | 0, 0 | 1,006, 1,044 ms |

**Cost.** Those longer gaps, since a new owner cannot know that the old one is dead. `IsDownlinkSaturated` in the replica, which the earlier release neither sets nor reads.

**What remains.** While one client still sends to the old owner's worker, as after a lost nomination, that owner cannot tell the others' departure from lost feedback.
It sends them a round trip and 450 ms more. Stopping sooner would stall video on lossy uplinks, and waiting that long would slow every takeover.
That was seed 38. After unrelated commits it passes, and seeds 21 and 47 reach 110.3 and 110.9%; those were not traced.
A timeout for each room instead of each worker was tried, and changed nothing. Two of the three extended schedules in 3,000 that still exceed 110% have much control traffic, and the standbys' ICE checks are in no budget; they were not traced.

**Second fix.** The old owner does know that its standby has fallen silent. From 0.3 to 4.5 s after that, it sends no video to a client that has sent nothing for 150 ms.
On 200 seeds of `isolate-peers`, runs over 110% fell from 17 to 1, and the maximum from 115% to 110.8%. A lossy uplink can stall its own video briefly after a standby's failure.
The remaining seed was not traced. Each node has its own limiter, so nothing bounds their sum strictly.

**Test.** `TestOldAndNewOwnerTogetherStayWithinTheEstimate`, `TestCutOffOwnerAndItsSuccessorTogetherStayWithinTheEstimate` and `TestOwnersStayWithinTheEstimateDuringALongOverlap`. `TestOwnersWithSeparateLimitersStayWithinTheEstimate` is the expected failure.
