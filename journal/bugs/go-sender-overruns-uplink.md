# A Go sender with a large lowest layer overran a weak uplink

**Found by** an independent tester (a model). Commit 7f5a4ee has it too.

**How it showed.** A sender with one 720p or 1080p layer on an uplink of 320 to 850 kbps was told 600 or 800 kbps, and its viewer stalled for 36 to 100% of the time.
With layers of 360p and 720p on 800 kbps, the upper one started and stopped repeatedly. A layer with a `MaxBitrate` of 150 kbps was told up to 438 kbps.

**Cause.** The sender had libwebrtc's minimum for each picture height, which presumes an encoder that reduces its resolution. The node budgets each layer index at a default bitrate and sends no cap while that fits,
so nothing but a REMB of twice the estimate limited a larger layer. And a cap replaced `MaxBitrate`.

**Fix.** A `Room` gives each layer at most the bitrate that the node has budgeted, plus a share of what the REMB leaves by the node's own formula. The minimum is at most that of the default layer, and a cap only lowers `MaxBitrate`.
Caps from measured bitrates in the node were not chosen: they would change the steering of every browser, and not help with nodes of 7f5a4ee.
Synthetic clients do not set `HasCustomLayers`, so they still model libwebrtc. The node's constants only moved to package `profile`.

**Results.** The tester's six cases stall 0% on real processes. In virtual time, with two runs of 30 s for each case:

| Layers, uplink | Stall before | After | Video before | After |
|---|---|---|---|---|
| The default three, 320 kbps to 8 Mbps and swinging | 0% | 0% | | The same |
| 360p, 320 kbps | 60% | 0% | 86 kbps | 120 kbps |
| 720p, 500 kbps | 97% | 0% | 9 kbps | 206 kbps |
| 720p, 1.5 Mbps | 0% | 0% | 1,337 kbps | 960 kbps |
| 360p and 720p, 800 kbps with 4% loss | 10% | 0% | 184 kbps | 297 kbps |
| 720p, swinging from 300 kbps to 5 Mbps, with 0 and 4% loss | 33 and 36% | 0 and 5% | 342 and 292 kbps | 748 and 689 kbps |
| 1080p at 4 Mbps, likewise | 60 and 39% | 15 and 6% | 716 and 869 kbps | 962 and 896 kbps |

**Cost.** A large layer that used to fill a limited uplink now leaves the same margins as the default layers, and gets up to 47% less.

**Remaining.** A collapse under a layer of several Mbps fills the link's queue before the sender can react. `TestLargeLayerOnASwingingUplinkRarelyStalls` is the expected failure: with a collapse every 10 s, a layer of 4 Mbps stalls for 18.9 of 60 s.

**Tests.** `TestCustomLayersFitTheUplink` and `TestCapOfANodeOnlyLowersMaxBitrate`. Both failed before the fix.
