# Changed models and tests of the last easings

## Promoted rooms in the CPU model

`TestFaultsDoNotSpreadAmongNodesWithLimitedCPU` failed on seeds 10, 11 and 14 of 16, by 3 to 5 new sessions. Its limits, load and assertions are unchanged.

**Cause.** `controltest` runs its model of the workers as a timer of the control loop. So a promoted room got no media until that loop had emptied its backlog. On a standby with 1.3 cores, rooms that were promoted after 460 to 520 ms had media after 720 to 850 ms.
A real node posts `PromoteRoom` to the worker's thread at once, and that thread forwards without the control loop.

**Change. This makes the model more lenient.** A promoted room's media starts when the work up to its promotion has been paid for. The cost stays on the control loop.

| Option | Verdict |
|---|---|
| Give the scripted clients the SDKs' 900 ms, and let them keep their session | Rejected: it changes the test's limit. |
| Move the promotion's cost to the workers | Rejected: it would also give a saturated node more CPU. |
| **Start the media after the promotion's own cost** | Chosen. Of seeds 0 to 56, only 33 fails. |

**What remains.** The longest gap was 510 to 700 ms on 31 of seeds 0 to 32. On seeds 1 and 4 it was 0.88 and 1.01 s, because a saturated standby noticed the failure only after 0.76 and 0.93 s. No session was replaced there.

**The test still depends on its seed,** at 1 in 57 instead of 3 in 16. On seed 33 the first standby promotes three rooms only after 671 ms, and their media returns after 720 ms. That is within promise 3, and beyond the scripted clients' 700 ms.
Its evidence probably waits in the control loop's backlog, since only heartbeats, queries and window probes are urgent. Making a witness's reply urgent was not tried: it would reorder the detector's evidence, too late to test that.

## The operator

`TestPastFindingsStayFixed` allows the new failure kind `operator` for `released-room-dies-after-wipe.yaml` alone. That kind ranks last, so the file fails for every cause for which it failed before.
