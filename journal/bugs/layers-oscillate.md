# Layers oscillated on a steady link

**Found by** an independent tester (a model).

**How it showed.** With 2% loss and a downlink just under the next layer, a tile switched 14 times a minute at 550 kbps and 16 times at 1,400.

**Cause.** Only an upgrade that lasted under 1.5 s counted as failed, and its backoff ended at 4 s.

**Fix.** A layer that the tile leaves within a minute, with no fall of the estimate, is marginal. It is tried again after 30 s, doubling to 4 minutes, or once the estimate has been a quarter higher for 1 s.

| Variant, in `sim` at 13 rates from 500 to 2,000 kbps | Most switches a minute | Most stall |
|---|---|---|
| Before | 16.3 | 3.6% |
| Within 30 s, backoff from 15 s | 3.2 | 0.85% |
| Backoff from 30 s | 3.3 | 0.79% |
| Within a minute, and the higher estimate must last 1 s | 2.6 | 0.66% |

**Cost.** At such a rate the tile spends more time on the lower layer.

**A second cause.** 1,400 and 1,500 kbps still gave 0.7% stall, against a goal of 0.5%. Timelines showed that each backoff ended in the same failure: a peak of the estimate started the layer, whose keyframe stalled the tile.
So for 4 minutes a retry also needs 15% more than the estimate at the start and the end of the attempt, and at most 30% more than at its end. That threshold scales with the demand, so that a screen that has stopped scrolling is not held back.

| Variant, 32 tiles: switches a minute, stall | 1,400 kbps | 1,500 kbps | 1,600 kbps |
|---|---|---|---|
| Before | 2.7, 0.70% | 2.9, 0.67% | 2.2, 0.48% |
| A retry waits 1 s after any rise of the estimate | 2.5, 0.71% | 2.9, 0.64% | 2.2, 0.41% |
| 15% more than at the end of the attempt | 1.2, 0.37% | 2.2, 0.43% | 2.2, 0.44% |
| And than at its start (chosen) | 1.2, 0.27% | 1.7, 0.29% | 1.8, 0.43% |

It costs up to 3.5 points of quality at such rates. One upgrade can stall a tile for 0.6% of a run, so a mean of 8 tiles varies widely: it was 0.60% at 1,500 kbps. The test averages 32.

**Tests.** `TestLayerDoesNotOscillateOnASteadyLinkAndFollowsItsRise`, `TestLinkJustUnderTheNextLayerRarelySwitchesOrStalls`.
