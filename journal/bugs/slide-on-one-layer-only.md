# A large tile missed slides of a Chromium canvas

**Found by** an independent tester (a model). With one change every 8 s, it missed 1, 2 and 5 of 8 slides.

| Cause | Fix | Slides missed afterwards |
|---|---|---|
| Chromium sent the frame only on the lowest layer, and the upper one counted as running until three frames had overtaken it | After 1.2 s without a packet, an upper layer that lacks the last picture is unavailable. In the opposite case a small tile takes the upper chain | 1 and 1 of 8 |
| Chromium skipped upper temporal frames in the burst of the replay, and could not decode the last frame, which refers to them | The last 8 frames of such a replay are 100 ms apart | 0, 0 and 0 of 8 |

**Cost.** That slide is about 3 s late, follows a replay of earlier ones, and has half the resolution.

**Limit.** A small tile still misses a slide that only the upper layer has, if its link cannot carry that chain.

**Tests.** `TestSlideThatOnlyOneLayerCarriesReachesTilesOfTheOther` and `TestLastUpperTemporalFramesOfAReplayArriveSeparately`.
