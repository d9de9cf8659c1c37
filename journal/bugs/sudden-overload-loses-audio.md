# A sudden overload lost audio for half a second

**Found by** a review (a model), which ran `TestSuddenOverloadOfEveryNodeCostsNoAudio` on 16 seeds. Seeds 1, 4 and 5 lost 1.3 to 1.8% of the audio, against a limit of 1%. The test passed by its seed, so unrelated changes could fail it.

**Cause.** All of the loss was in the first second. The shedding level followed the least of three mean waits, which tells a backlog from a garbage collection, and then rose one step for each interval. An overloaded loop stretches its intervals to 150 ms or more.
With waits of 31, 123, 143, 243, 342 and 410 ms, the level reached 5 at the fourth and 8 only at the seventh, when audio was already too late.

**Fix.** The least wait still decides whether there is a backlog. Once two waits in a row exceed 100 ms, the level follows the latest.

| `sim`, mean audio loss | Worst seed | Seeds over 1% | Mean video stall |
|---|---|---|---|
| Before, seeds 1 to 16 | 1.78% | 3 | 29.3% |
| After, the same seeds | 0.23% | 0 | 31.2% |
| After, 24 new seeds | 0.64% | 0 | |

**Cost.** Tiles pause about 0.3 s sooner in such an overload.

**Tests.** That test now runs five seeds, and `TestLevelFollowsABacklogThatDoesNotDrain` has the case "steep backlog".
