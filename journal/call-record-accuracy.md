# How close a call record is to its links

## Problem

Records called bad calls good. Each figure was compared with emulated links in the simulator. The fixes are in `bugs/record-*.md`; this entry has what stays inexact.

## Stall after a loss

The node counts a frame as played once it is sent in time. An attempt counted a stream as stalled after a picture loss, and while a lost base-layer packet was unacknowledged beyond its deadline and half a round trip.

Mean stall in percent, for 4 rooms of 3 in calls of 90 s, seeds 1 and 2:

| Links | Checker | Record | With the attempt |
|---|---|---|---|
| 260 ms, 20% loss in bursts of 4, 2 Mbps | 20.2, 21.6 | 11.2, 12.3 | 27.2, 26.0 |
| 240 ms, 10% in bursts of 2 | 1.01, 1.04 | 0.64, 0.61 | 0.94, 0.84 |
| 160 ms, 20% in bursts of 3 | 1.28, 1.94 | 1.76, 2.14 | 3.52, 3.14 |
| 40 ms, 10% | 0, 0 | 0.20, 0.09 | 0.20, 0.09 |
| Weak, with a swinging rate | 0.27, 0.56 | 0.80, 0.99 | 1.14, 1.54 |

It helps on distant lossy links, and roughly doubles the error on the commoner weak ones, so it was not kept. The probable reason is that parity and lost feedback leave packets unacknowledged that the client has. An exact figure needs each frame's arrival time. `TestRecordedStallMatchesTheCheckersOnALossyDistantLink` shows the gap.

### A second attempt, which was kept

A NACK proves that a packet is still missing, whatever parity has done. So a NACK of a base-layer packet after its deadline counts the frames behind it as stalled, if that holds for both of a tile's streams.

Mean stall in percent, for 3 rooms in calls of 60 s: seeds 1 and 2 with two members, and seed 3 with three.

| Links | Checker | Before | Each late resend | Late NACKs (kept) |
|---|---|---|---|---|
| 260 ms, 20% in bursts of 4, 2 Mbps | 17.3, 22.3, 24.4 | 13.2, 15.3, 14.0 | 21.3, 23.4, 40.9 | 15.6, 18.2, 18.5 |
| 300 ms, 15% in bursts of 6 | 12.0, 12.6, 14.3 | 7.4, 9.5, 8.2 | 18.4, 18.6, 17.6 | 10.8, 12.3, 12.0 |
| 240 ms, 10% in bursts of 2 | 0.5, 0.9, 1.2 | 0.8, 1.0, 1.3 | 2.6, 2.9, 2.5 | 0.9, 1.1, 1.6 |
| 160 ms, 20% in bursts of 3 | 4.3, 2.2, 2.5 | 7.1, 3.8, 2.5 | 8.4, 5.2, 3.3 | 7.8, 3.9, 2.9 |
| 100 ms, 5% in bursts of 3, 600 kbps | 0.1, 0, 0 | 1.2, 0.5, 0.8 | 1.3, 0.5, 0.9 | 1.2, 0.5, 0.8 |

Counting resends only without FEC gained at most 1.4 points on the first two links. The kept rule assumes that the packet arrives half a round trip before a copy that leaves with the NACK. A quarter of a round trip brings the first two links within 14%, but doubles the error of the third, and has no other justification.

On the first link with three members, 12 seeds read 74 to 79% of the checker's figure, and 51 to 61% before. `TestRecordedStallIncludesFramesThatAreRepairedLate` holds that. The marked test now has three members and three seeds, because two members came within 10% on its seed alone. Browsers' NACKs were not compared.

### A third attempt, partly kept

The errors had both signs. The node judged a tile's newest frame every 100 ms, by the slack at that moment, so a frame that had left just in time read as late. That hid a part of what it missed on lossy links.

Mean stall in percent, for 3 rooms of 3 on seeds 1 to 3:

| | 260 ms, 20% in bursts of 4 | 300 ms, 15% in bursts of 6 | 240 ms, 10% in bursts of 2 | 160 ms, 20% in bursts of 3 | Swinging, 5% |
|---|---|---|---|---|---|
| Checker | 24.4 | 24.8 | 2.9 | 5.1 | 0.07 |
| Before | 18.7 | 20.3 | 2.8 | 6.4 | 0.87 |
| A: each frame is judged as it leaves | 18.9 | 20.8 | 2.8 | 4.2 | 0.49 |
| A, and the acknowledged copy dates the end of a late period | 22.4 | 23.6 | 4.5 | 4.7 | 0.50 |
| A, and a stream that is sent late counts beside one that is repaired late | 21.5 | 23.1 | 3.4 | 5.3 | 1.06 |
| A with both | 25.1 | 26.2 | 5.3 | 5.9 | 1.07 |
| **A, and a late period ends a whole frame interval later, not half** | 20.5 | 21.7 | 3.1 | 4.6 | 0.48 |

The variants that reach the checker's figure on the first link overstate the third by over half, or the last by a point. The probable reason is that a client also requests packets whose frames its parity has restored.
The last margin was chosen by these figures. It costs one computation of the slack for each sent frame.

## Round trip

`rttMs` includes the client's wait before it sends feedback: 33 to 36 ms on a path of 10 ms with audio only, 51 to 56 on one of 40, and 253 to 255 on one of 240, which then reads as `distance`. The estimator's minimum would omit the uplink's queue, so the figure stays, and the docs say so.
