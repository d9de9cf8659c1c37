# Each probe of a policer restarted two layers, with two keyframes each

**Found by** a trace of `TestUpperCameraLayersDoNotRestartRepeatedlyBehindAPolicer`, after [the fix of its backoff](uplink-policer-backoff.md).

**How it showed.** Every 33 s, a camera behind 500 kbps sent six key pictures within a second.

**Causes.** The estimate rose to 2.2 Mbps on the burst allowance, and both upper layers started, because only a queue made the top layer wait its 15 s. And the Go SDK copied Chromium's two key pictures for each added layer, which no node needs.

**Fixes.**

1. An application's encoder gets one key picture for an added layer. The synthetic sender keeps Chromium's two.
2. A policer's cut counts as a shortage for the top layer, as a queue does.
3. An uplink's backoff survives that wait: it is reset after 32 s without a cut, not 4 or 16 s.

A Go camera in virtual time, minutes 2 and 3, on 40 constant policers of 350 to 1,800 kbps with bursts of 30 to 600 ms, and on 40 that change every 5 to 20 s. Cells are key pictures a minute, % of gaps over 200 ms, and kbps.

| | Constant | Constant, small layers | Changing |
|---|---|---|---|
| Before | 7.7, 1.15, 285 | 5.2, 0.58, 315 | 16.3, 2.72, 552 |
| Fix 1 | 5.2, 1.34, 288 | 3.8, 0.56, 312 | 11.5, 2.69, 572 |
| Fixes 1 and 3 | 5.2, 1.34, 288 | 3.5, 0.49, 308 | 11.2, 2.63, 579 |
| All | 3.2, 1.10, 314 | 3.2, 0.62, 316 | 6.6, 2.05, 487 |
| **Other rates and seeds: before** | 7.2, 1.24, 295 | 4.0, 0.29, 315 | 15.8, 2.81, 580 |
| **After** | 3.4, 1.30, 321 | 2.0, 0.36, 318 | 6.9, 2.20, 472 |

In those last rows, 17 of 160 constant cases had over 10 key pictures a minute before, and none after. Fix 2 without fix 3 was worse than nothing for small layers, at 7.0 against 4.3 on a smaller grid, because each wait reset the backoff.

**Cost.** A changing policer carries 12 to 19% less video. For synthetic browsers in `sim`, on one seed, its quality fell from 80 to 73 and its stall from 0.21 to 0.10%; behind a constant 1 Mbps quality rose from 82 to 91. Two cuts of `peak.yaml` had the same stall and quality. No real browser was run.

**Open.** With a burst of 30 ms, the drops can be too few for a cut, and the layer stays on. The worst case of the grid, 737 kbps, stalls for 19% before and after.

**Tests.** The one above and `TestSmallLayersNeedFewKeyPicturesBehindAPolicer`, which lost their markers, and `TestApplicationEncodesOneKeyPictureToAddALayer`.
