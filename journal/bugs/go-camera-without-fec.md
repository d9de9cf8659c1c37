# A Go camera without temporal layers got no FEC on a lossy uplink

**Found by** `TestCameraWithoutRoomForFECRarelyStallsOnALossyUplink`.

**How it showed.** At 4% loss and a round trip of 160 ms, the camera stalled for 16 to 40% of the time on most uplinks under 4 Mbps.

**Cause.** The node reports loss only while FEC fits beside the layers. Without temporal layers, each lost packet then holds up all later frames for a round trip.

**Fix.** The Go SDK measures the loss from the gaps between feedback packets. From 1% and a round trip of 100 ms, such a camera adds ten FEC packets for each expected loss, and lowers its layers until both fit. Browsers have temporal layers, and the synthetic sender is unchanged.

Each cell has the mean of four runs of 40 s, before and after. Two had bursts of loss.

| Uplink, kbps | Gaps over 200 ms, % | The same between frames within 400 ms, % | Video, kbps | Mean delay, ms |
|---|---|---|---|---|
| 500 | 22.8, 7.2 | 0.4, 0.1 | 116, 116 | 202, 180 |
| 900 | 31.3, 4.3 | 2.9, 0.3 | 363, 242 | 223, 180 |
| 2,050 | 16.0, 6.3 | 2.1, 0.4 | 485, 494 | 192, 181 |
| 3,100 | 40.0, 8.7 | 6.2, 1.8 | 1,258, 988 | 265, 190 |
| 3,900 | 37.5, 9.9 | 3.0, 0.5 | 1,467, 1,343 | 266, 194 |
| 5,000 | 1.3, 1.7 | 0, 0 | 1,496, 1,493 | 184, 184 |
| Swinging | 30.0, 10.4 | 10.0, 2.6 | 334, 326 | 236, 183 |

**Not kept.** Making room for libwebrtc's whole code rate cost a fifth of the bitrate on ample links, and restarted a screen's upper layer up to 100 times in 40 s. A screen gained nothing from the new FEC within its present budget.

**Test.** The one above, which no longer has its marker.
