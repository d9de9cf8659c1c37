# A noisy round trip made a tile flash its fallback picture

**Found by** an independent tester (a model), whose script for [oscillating layers](layers-oscillate.md) failed again once tiles had fallback streams.

**How it showed.** On a steady link of 550 to 700 kbps with 2% loss, a tile switched 3.2 to 3.6 times a minute, against a limit of 3.

**Wrong guess.** The allocator was not oscillating: its target changed about once in two minutes. Nearly every switch was a fallback picture of 30 to 200 ms.

**Cause.** The playout delay was rounded to 50 ms. With round trips of 80 ms at both ends it is about 225 ms, so the noise of the sender's round trip kept changing it between 200 and 250.
Each rise holds the picture for 50 ms. After a lost upper frame that made 183 ms, and a client shows a fallback frame after 170. Four of five traced switches coincided with a rise.

**Fix.** The delay rises only when the exact value exceeds it by a whole step. It falls as before, so it is never higher than it was.

| Switches a minute, mean of 4 seeds | 550 kbps | 600 | 650 | 1,300 |
|---|---|---|---|---|
| Before | 4.3 | 3.6 | 2.9 | 2.1 |
| A whole step in both directions | 2.3 | 2.1 | 0.9 | 2.0 |
| Three quarters of a step in both directions | 2.5 | 2.1 | 0.9 | 2.0 |
| **Only for a rise** | 2.3 | 2.2 | 1.4 | 1.9 |

The symmetric variants raised the mean stall of a cut of `peak.yaml` by 3 to 8%. That may be noise, or the longer wait before a paused tile counts as playing.

**Cost.** These are means of six new seeds at 80 s, together with [the reserve for other nodes](partition-overruns-slow-links.md). Single seeds differ by more than the means do.

| Before, after | Stall | Quality, good links | Quality, weak links | Picture changes, weak links |
|---|---|---|---|---|
| `peak.yaml` at a scale of 0.16 | 0.34, 0.33% | 94.5, 94.5% | 56.2, 55.9% | 11.6, 11.9 |
| Presenters at 0.3 | 1.04, 1.05% | 85.3, 84.7% | 47.3, 47.0% | 11.4, 11.8 |

**Test.** `TestNoisyRoundTripShowsNoFallbackFrames`.
