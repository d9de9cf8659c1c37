# An upgrade stalled a tile that has no fallback stream

**Found by** `TestLinkJustUnderTheNextLayerRarelySwitchesOrStalls`, which failed after unrelated changes of traffic. Its case of 4 rooms at 1,500 kbps exceeded the limit of 0.5% on 4 of 48 seeds.

**How it showed.** Nearly every upgrade to 720p on such a link stalled the tile for 0.5 to 1 s.

**Cause.** The node accepted any keyframe that crossed the link in 600 ms, although a frame has about 200 ms left when it reaches the node. The frames behind the keyframe then caught up slowly.

**Wrong guess.** One trace had blamed a probe that raised the estimate 13% above the link. Jitter does that, mostly through the rate of short bursts. Bounding both by their noise left the stall at 0.33 to 0.38%, from 0.37%, and cost swinging links up to 2 points of quality. It was not kept.

**Fix.** A playing camera tile without a fallback stream refuses the keyframe of an upgrade if it needs the link for over 120 ms and would miss its deadline. Keyframes vary in size, so a later one often fits. Each refusal raises the tolerance, from 0 to 333 ms, so that a layer with only large keyframes still starts.

| Link, on seeds from 101 | Stall, % | Worst seed | Quality, % | Delay p95, ms | Keyframes a minute |
|---|---|---|---|---|---|
| 1,500 kbps, 80 ms, 24 seeds | 0.34, 0.11 | 0.48, 0.30 | 48.2, 47.2 | 253, 249 | 2.6, 3.4 |
| 1,400 kbps, 80 ms, 24 seeds | 0.29, 0.10 | 0.40, 0.24 | 37.2, 37.3 | 205, 205 | 2.6, 3.1 |
| 2,500 kbps, 200 ms, 8 seeds | 5.4, 4.1 | 6.2, 5.4 | 67.5, 66.0 | 404, 384 | 3.0, 4.1 |
| The peak's weak links, no fallback, 8 seeds | 4.9, 4.8 | 6.1, 5.8 | 54.3, 54.4 | 361, 360 | 26, 26 |

**Cost.** An upgrade on such a link can take up to 8 s and four keyframes more.

**Test.** `TestUpgradeRarelyStallsATileWithoutFallback`.
