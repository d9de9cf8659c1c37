# A Go screen without temporal layers got no FEC on a tight, lossy uplink

**Found by** a sweep of rates around `TestScreenWithLimitedFECRarelyStalls`, whose own rate stalls little.

**How it showed.** At 2 to 6% loss and a round trip of 130 to 160 ms, gaps over 200 ms covered up to 36% of the time, at the rates that just fit the layers.

**Causes.** [The camera's fix](go-camera-without-fec.md) left screens out, because it had been tried only within the FEC budget, which is empty at those rates. And one frame above temporal layer 0 switched that fix off for the rest of the session. The tests' encoders change their mode after 10 s, so they never used it.

**Fix.** The rule applies to both sources: the layers shrink until the FEC fits, and the camera has the first claim on what is spare. A source counts as having temporal layers for 60 frames after such a frame.

| Virtual time; half of the seeds have bursts of loss | Gaps, % | Video, kbps |
|---|---|---|
| A screen alone: 30 links of 0.5 to 8 Mbps on 8 new seeds each, mean | 7.8, 4.5 | 770, 729 |
| The worst of those links | 35.0, 9.5 | |
| Beside a camera with temporal layers, at 5% loss: 1.4 Mbps | 25.5, 3.3 | 197, 196 |
| The same, 2.5 Mbps | 20.7, 4.5 | 1,037, 801 |
| Beside a camera without: 1.4 Mbps | 28.1, 1.9 | 197, 97 |
| The same, 2.5 Mbps | 16.8, 3.2 | 1,042, 631 |

The camera's gaps changed by between -4.3 and +1.0 points, and key pictures stayed under 3 in 40 s.

**Cost.** The bitrates above: at worst a half, when frames are single packets and the camera has used the room.

**Not kept.** One scale for both sources, since an idle screen's last FEC ratio would lower the camera.

**Open.** A burst of loss takes a frame together with its FEC. `TestScreenWithLimitedFECRarelyStalls` keeps its marker, and now tries seven rates.

**Test.** `TestScreenWithoutRoomForFECLowersItsBitrateInsteadOfStalling`.
