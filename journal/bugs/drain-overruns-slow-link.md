# A drain halves a slow link's estimate

**Found by** a developer (a model), who ran the scenario of a failing test on 60 seeds. On links of 400 to 700 kbps, 11 drains made a member restart ICE about 2.5 s later. No crash did.

**Cause.** The old owner forwards for 300 ms after the handover, while the new one sends its keyframes at the same estimate. The queue cuts the estimate from 553 to 229 kbps, and the tiles that the link is owed are not all back within 3 s.
Without the overlap, none of the 60 seeds rejoined.

**Fix.** The old owner stops its video at the handover. The overlap remains for audio, which it keeps nearly whole. None of the 60 seeds rejoins.

**Cost.** A client that is slow to follow the new owner gets no video meanwhile. In one `sim` drain of 50 members on good links, the video gap was unchanged, at 111 ms for p99.

**Test.** `TestDrainCausesNoRejoinOnSlowLinks`.
