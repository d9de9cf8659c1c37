# A sender's stall made tiles go back in time on an overloaded node

**Found by** [the run at full size](../full-size-run.md) (finding 6), and by a developer (a model) in one of three runs of an overloaded cluster. Neither kept enough to trace it, so that they had this cause is an inference.

**How it showed.** Every receiver of one camera showed a frame of the fallback stream after a newer sharp one, or the reverse. The two streams' timestamps disagreed by 100 to 350 ms, for about a second.

**Cause.** [The fix for a stalled capture](sound-early-after-capture-stall.md) shifts a microphone's clock when its send times advance 150 ms more than its timestamps. A sender that only held its frames back looks the same, and the shift is undone as far as later frames arrive in time. Behind a queue, in the uplink or a busy node, they do not.
The next report then disagreed with the shifted clock, and had queued too. That passed for [a step of the sender's wall clock](sender-clock-discontinuities.md), whose correction applies to all streams. Each video stream moved by it at its own next report.

**Fix.** A step is measured between two reports, without the shift.

| `load` with 420 participants, 3 nodes on 2 cores, a kill, and the generator stopped at random | Violations before | After |
|---|---|---|
| Stops of up to 150 ms | 36 | 0 |
| Stops of up to 250 ms | 77 | 0 |

Reports disagreed by over 5 ms 1,838 times before, and never after. Overload alone did not show it: 37 runs of `sim` with `node_cores` and 3 of `load` had no violation. The simulator's senders never stall.

**Wrong guess.** I first suspected an upper layer without a report, which is mapped by its arrivals. In 542 of 627 disagreements both streams had reports from one sender.

**Cost.** None.

**Limit.** Until its next report, such a microphone's sound is still dated late by what remains of the shift.

**Test.** `TestQueuedReportAfterASenderStallCorrectsNoClock`.
