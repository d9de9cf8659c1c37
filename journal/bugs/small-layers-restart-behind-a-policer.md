# Small camera layers restart repeatedly behind a policer (open)

**Found by** an independent reviewer (a model), with real processes. It is a regression against commit 7f5a4ee, and the cost of [padding small layers without a backoff](padding-backoff-delays-small-layers.md).

**How it showed.** A Go camera has layers of 60, 150 and 600 kbps at full use, or of 100, 450 and 1,500 kbps at 25% use. Its uplink is policed at 500 or 700 kbps, with a burst of 200 ms. In 70 s of those four cases:

| Build | Keyframes | Stall |
|---|---|---|
| Commit 7587c66, 2 runs | 25 to 42 | 0.4 to 7.7% |
| Commit 950a9fb, which has the backoff, 1 run | 3 to 6 | 0 to 1.2% |
| Commit 7f5a4ee, 2 runs | 0 to 6 | 0 |
| A queue instead of the policer, 1 run | 0 | 0 |

The default layers get 5 to 8 keyframes. Layers of 100, 300 and 1,000 kbps oscillate with every build.

**Cause.** Any active layer below its default bitrate sets `hasSmallLayers`, which disables `paddingBackoff`. Padding passes on the policer's burst allowance, and repeatedly starts a layer that does not fit.

**Why it is open.** It was found after the last change to the product, and no fix was tried. A revert would again keep a small top layer off for minutes after repeated collapses.
A fix has to distinguish a collapse of the link from a start that a policer has failed.

**Test.** `TestSmallLayersNeedFewKeyPicturesBehindAPolicer` is an expected failure. Its two cases count 31 and 44 key pictures, and none with the backoff applied.
