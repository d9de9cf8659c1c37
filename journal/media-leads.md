# Reports about media that led to no change

Each was tried on the code after the fixes for slow keyframes, idle screens and layer retries.

| Report | Attempt | Result |
|---|---|---|
| At 6% loss, a tile stays empty for 4 s after a slot change | Three cameras shared one slot at 100 ms RTT, 3 Mbps and 6% loss each way. 150 changes in Chromium, and 150 in Firefox | Not reproduced. The longest took 647 and 753 ms. The cameras were flat, so their keyframes were small |
| VP9 pauses four times as much as VP8 | `experiments/downlink.js` with four Chromium cameras of 360p, tiles of 180p, and 24 s at 480 kbps with 5% loss. One run for each codec | Not reproduced. Tiles were paused for 39% of the time with VP8, and 31% with VP9 |
| After a takeover, a screen sender's estimate falls under 200 kbps on a fast link | `sim` with 24 rooms of four with a screen, half on weak links, and a kill or a pause every 8 s: 1,148 affected receivers | Not reproduced. No sender's estimate was under 250 kbps on an uplink of 1.5 Mbps or more. The p99 of the video gap was still 2.3 and 2.7 s |
| Speakers alternate on a link that carries only some of them | Three sources on 120 to 230 kbps, with 0 and 4% loss, for 30 s | Equal levels, and levels within 3 dB, changed the selection once at most. With random levels over 20 dB it changed about twice a second, as the margin of 6 dB allows |

## Shortfalls that remain

| Shortfall | Why it was not fixed | Expected failure |
|---|---|---|
| A node at its egress limit pauses tiles on fast links | The allocator keeps the margins of a weak link within a receiver's share. Smaller ones are tuning, and below the lowest layers only a new layer helps | `TestNodeAtItsEgressLimitLowersQualityInsteadOfPausing` |
| An audience whose links shift together stalls | It is the stall at each fall of a link, for all at once | `TestAudienceWhoseLinksShiftTogetherRarelyStalls` |
| Jitter, a policer, a competing flow, a distant lossy link, and a screen on 600 kbps | No single defect was sought beyond the layer retries | Those in `internal/testbed/sim/smoothness_test.go` |

Two reports were not tried: tiles paused in the run of 400 machines, and shedding below the admission limit. Both need machines that run nothing else.
