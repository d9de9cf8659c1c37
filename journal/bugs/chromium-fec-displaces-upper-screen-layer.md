# Chromium's FEC displaced the upper layer of its screen

**Found by** an independent tester (a model). Commit 7f5a4ee has it too.

**How it showed.** Chromium shares a changing tab of text on a steady uplink of 2 Mbps with 4% loss. Its viewer got 1 or 2 frames a second, and 30 to 55 keyframes a minute, for as long as the share lasted.

**Cause.** A trace of the node's estimate beside Chromium's statistics showed a steady estimate of 1.8 Mbps and unchanged `encodings`, while Chromium itself stopped and restarted the upper layer about once a second.
The node reports loss when its budget is 1.3 times the layers' bitrate. A screen gets at most 80% of the budget, in steps, so that often holds even while the uplink caps the screen.
libwebrtc then spends up to half of its estimate on FEC, and the rest is below what the two layers need. Each restart is a keyframe on both layers, whose FEC stops the upper one again.
The first guess was the halving of the REMB while a queue drains. That occurs too, but a build that only reported no loss had no stall and no keyframe.

**Fix.** A node reports no loss to a browser while the uplink could carry its screen's upper layer, and half of the estimate could not. That is an uplink of about 1.1 to 2.3 Mbps for a screen alone.
The Go SDK [limits its own FEC](upper-screen-layer-restarts-repeatedly.md) and gains from it there, so it is exempt. The node tells them apart by the playout delay extension, which browsers and synthetic clients accept.

Real Chromium, with one run of 35 s for each cell, four at a time on four cores. Each cell is the share of time in gaps over 1 s, the frames and the keyframes:

| Uplink in kbps, loss, round trip | Before | Only while the upper layer is active | Kept |
|---|---|---|---|
| 1,000, 4%, 250 ms | 0%, 159, 3 | not run | 0%, 158, 3 |
| 1,300, 4%, 80 ms | 0%, 173, 3 | 0%, 171, 4 | 0%, 173, 3 (a) |
| 1,600, 4%, 80 ms | 28%, 115, 15 | 26%, 133, 8 | 0%, 175, 5 |
| 1,800, 4%, 80 ms | 75%, 48, 31 | 26%, 109, 13 | 0%, 158, 0 |
| 2,000, 4%, 80 ms | 76%, 34, 25 | 0%, 176, 0 | 0%, 208, 0 |
| 2,000, 1.5%, 80 ms | 56%, 86, 46 | 3%, 126, 15 | 0%, 198, 0 |
| 2,000, 8%, 80 ms | 36%, 108, 26 | 3%, 143, 3 | 0%, 173, 0 |
| 2,000, 4%, 250 ms | 44%, 93, 31 | 3%, 141, 0 | 0%, 205, 0 |
| 2,300, 4%, 80 ms | 0%, 195, 0 | 0%, 231, 0 | 0%, 226, 0 |
| 2,600, 4%, 80 ms | 0%, 287, 0 | 9%, 134, 8 | 0%, 306, 0 (a) |

(a) Measured before the rule had its lower bound, which does not apply at that rate. Compilation or Go tests shared the cores with some runs of the first two columns.

The middle column was rejected: FEC started while the node had stopped the layer, and continued for 10 s after its restart.
Without the lower bound, gaps over 400 ms rose from 18 to 37% of the time at 1,000 kbps and 250 ms, where the upper layer never runs.

The first fix also required a tile that needs the upper layer. One virtual-time run showed no restarts after an enlargement, but a reviewer (a model) found them in Chromium: the FEC that began with a small tile continued for 10 s. The rule now ignores the tiles.
With a tile that alternates between 360p and 1080p every 12 s, at 2,000 kbps, 4% loss and 80 ms:

| Rule | Gaps over 1 s | Keyframes in 35 s |
|---|---|---|
| Only while a tile needs the layer | 35 and 42%; the reviewer had 10 to 36% in four runs | 13 to 24 |
| Whatever the tiles | 0, 0, 0, 5, 5 and 10%; the reviewer had 0% in three runs | 8 to 12 |

**Cost.** Such a presenter repairs its video by retransmission only, and so does its camera, even while all tiles of its screen are small.
The table shows the share of time in gaps over 400 ms with a 360p screen tile and 4% loss, before and after the rule ignored the tiles. Each value is one run of 35 s, with up to four at a time on four cores. No run had a gap over 1 s, and frame counts differed by at most 9%.

| Uplink in kbps, round trip, camera tile | Screen | Camera |
|---|---|---|
| 2,000, 80 ms, none | 2 to 10% | |
| 2,000, 250 ms, none (two runs) | 17 to 22%, 29 to 28% | |
| 2,000, 80 ms, 180p | 11 to 8% | 0 to 0% |
| 2,000, 160 ms, 180p | 8 to 11% | 2 to 3% |
| 2,000, 250 ms, 180p | 20 to 39% | 7 to 6% |
| 5,000, 160 ms, 720p | 9 to 11% | 9 to 5% |
| 5,000, 250 ms, 720p | 22 to 29% | 3 to 12% |

**Open.** The virtual-time model of libwebrtc needs 800 kbps for the upper layer, not 600, and still restarts it at 2.4 Mbps. Chromium at 2,600 kbps and 250 ms had 13% in one run before the fix, and is outside the rule.
FEC that began before the share continues for 10 s, which was not measured in Chromium.
The gaps that remain with an alternating tile were not traced. The run with 10% shared its four cores with three others.

Firefox at 2,000 kbps had 176 frames before and 175 after. Chromium with a 180p camera at 2,300 kbps had 596 and 606, for both sources together. Neither had a keyframe.

**Test.** `TestFECDoesNotDisplaceTheUpperScreenLayerOfABrowser`, which had up to 74 key pictures in 30 s before the fix. Its case of a small tile at 2,050 kbps expected FEC under the first rule, and now expects none.
`TestBrowserSendsNoFECWithItsUpperScreenLayerAfterATileIsEnlarged` had about 300 FEC packets under the first rule. It counts those because the model does not restart the layer after an enlargement.
