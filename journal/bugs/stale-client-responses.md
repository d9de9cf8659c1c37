# Healthy nodes with few clients were taken over

**Found by** the developers' own measurement ([takeover-detection.md](../takeover-detection.md)), which took it for chance.

**Cause.** Traces showed a defect. A poor link causes short silences at the owner, one after another. The standby's checks from one silence were still in flight during the next,
and it counted their responses, although the owner's new checks could not have been answered yet.

**Fix.** A response counts only from one round trip of its client after the standby's first check. That delays no real takeover, whose responses take that long anyway.

**Result.** Six pairs on six nodes, with round trips up to 600 ms, up to 15% loss and outages: 15 needless takeovers in 2 hours of `sim` before, and 3 after.
Two of those had a lone member, whose round trip is not measured without downlink media. In the third the owner's checks were lost and the standby's were not.

**Cost.** None for a real takeover, as above.

**Test.** `TestResponsesSoonerThanARoundTripCauseNoTakeover`.

## Related reports

**No new standby during `isolate-inbound`** does not occur any more. In eight runs with four and six nodes, the new standbys had checked their clients about 2 s after the fault.

**On real processes,** 18 nodes and the load generator shared three cores, with 264 audio members, 120 of whom joined in 3 s. Two kills and two pauses caused no violation and no needless takeover.

**Cascades under overload remain.** In `BenchmarkCascade` with 1.6 cores, seeds 1, 2 and 4 lose 2, 4 and 14 healthy nodes. Each victim carried 200 to 430 sessions where the mean was 180, and its control loop answered late by the whole timeout, mostly 450 ms.
The model reports no CPU load, so its admission keeps no reserve, and it gives media priority.

A timeout of 1 s for an owner that reports a burst and has answered late, unless its clients report silence, gave 139 needless takeovers in place of 438. It ended the spread in only one seed,
and a real hang of such a node could miss the audio deadline, so it was dropped. Replies from outside the control loop ([failure-detector.md](../failure-detector.md)) are the remaining option.
`TestNodeThatInheritsMoreThanItsCPUCarriesIsNotTakenOver` is marked as expected to fail.
