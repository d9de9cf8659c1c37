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

## Round trip

`rttMs` includes the client's wait before it sends feedback: 33 to 36 ms on a path of 10 ms with audio only, 51 to 56 on one of 40, and 253 to 255 on one of 240, which then reads as `distance`. The estimator's minimum would omit the uplink's queue, so the figure stays, and the docs say so.
