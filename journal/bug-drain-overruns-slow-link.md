# A drain halves a slow link's estimate

**Found by** a developer (a model), who ran the scenario of a failing test on 60 seeds. On links of 400 to 700 kbps, 11 drains made a member restart ICE about 2.5 s later. No crash did.

**Cause.** The old owner forwards for 300 ms after the handover, while the new one sends its keyframes at the same estimate. The queue cuts the estimate from 553 to 229 kbps, and the tiles that the link is owed are not all back within 3 s.
Without the overlap, none of the 60 seeds rejoined.

**Open.** The overlap is what keeps a drain's audio nearly whole. Stopping only the old owner's video should work, and would lengthen the video gap on every link. It was not tried.

**Test.** `TestDrainCausesNoRejoinOnSlowLinks`, an expected failure.
