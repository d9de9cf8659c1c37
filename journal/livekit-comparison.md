# Comparing cost with LiveKit

## Problem

The cost goal is a ratio to LiveKit 1.13.5, and a ratio means something only if both servers do the same work.

## Design

LiveKit's Go SDK would have been the quick client. It was not used: it has its own congestion control, repair and packet sizes, so
it would have changed the work, and its PeerConnections make a generator that costs more than the server. `bench/livekit` puts LiveKit's signalling
behind the synthetic participant instead. In LiveKit's single-connection mode the client makes the offer, so our payload types and extension IDs
hold, and only SSRCs and RIDs need translating. The encoders, uplink, downlink, links and metrics are the same code.

The first run delivered video and no audio: pion accepts an undeclared SSRC only for simulcast, so the microphone's has to be in the offer.

## Finding LiveKit's best settings

`node-cost.yaml`, scaled. The machine had 32 shared vCPUs at a load average of 20 to 50, which made every cost about 1.4 times
that on a quiet one, and makes rows from different minutes comparable only roughly. One run each.

| Settings | Participants | A core | µs a packet | Quality |
|---|---|---|---|---|
| Defaults, one port | 90 | 68 | 28 | 95% |
| `GOMAXPROCS=2`, one port | 90 | 89 | 22 | 88% |
| The same with `batch_io` | 90 | 87 | 26 | 56% |
| One port, four variants | 150 | 71 to 117 | 26 to 40 | 9 to 23% |
| 16 ports, `GOMAXPROCS=4`, three variants | 150 | 76 to 85 | 30 to 32 | 48 to 67% |
| 16 ports, `GOGC=400` | 150 | 44 | 43 | 92% |
| 16 ports, `GOGC=400`, `GOMAXPROCS=6` | 180 | 44 | 43 | 92% |
| The same with `batch_io` | 180 | 50 | 38 | 93% |
| `GOGC=400`, `GOMAXPROCS=1` | 54 | 61 | 31 | 91% |

The high figures in the middle rows are of a server that had stopped delivering. A guess that one single-threaded LiveKit for each core would
approach the 12 µs of the design study was wrong here. We never reproduced that figure; it was taken near saturation on a quiet machine.

## Side by side

Three servers at once, 180 participants each, 35 s, load average 19 to 33. LiveKit had 16 ports, `batch_io`, `GOGC=400` and `GOMAXPROCS=5`.
Steadycall had two nodes of one worker, standby duty included.

| Seed | Server | A core | µs a packet | Packets a second | MB each | Stall | Quality |
|---|---|---|---|---|---|---|---|
| 21 | 647bb86 | 197 | 9.2 | 98,900 | 1.04 | 0.23% | 96% |
| 21 | `baseline` | 192 | 9.7 | 96,600 | 1.36 | 0.36% | 94% |
| 21 | LiveKit | 55 | 36 | 90,400 | 10.1 | 1.23% | 87% |
| 22 | 647bb86 | 209 | 8.7 | 98,900 | 1.09 | 0.15% | 99% |
| 22 | `baseline` | 191 | 9.5 | 99,100 | 1.35 | 0.13% | 99% |
| 22 | LiveKit | 45 | 40 | 95,800 | 8.6 | 0.20% | 97% |
| 23 | 647bb86 | 211 | 8.6 | 99,100 | 1.09 | 0.13% | 99% |
| 23 | `baseline` | 199 | 9.1 | 99,200 | 1.28 | 0.11% | 99% |
| 23 | LiveKit | 48 | 39 | 96,000 | 8.6 | 0.20% | 98% |

The ratios are 3.6, 4.6 and 4.4. Against LiveKit's best row with usable quality, 89 a core, the ratio is 2.3. Neither server was under the
0.1% stall that the cost figure's definition asks for, and a busy machine may hurt a server of many goroutines more than one of two threads.

## Second comparison, at f4441d3

The same, for 45 s, with four servers at once and a load average of 22 to 25. Each cell has seeds 31, 32 and 33. With three threads LiveKit
is near saturation, which is its cheapest point with usable quality at this size.

| Server | A core | µs a packet | Thousand packets a second | MB each | Stall, % | Quality, % | Delay p95, ms |
|---|---|---|---|---|---|---|---|
| f4441d3 | 258, 262, 268 | 7.1, 7.0, 6.8 | 99, 99, 99 | 1.08, 1.05, 1.06 | 0.11, 0.14, 0.12 | 99, 99, 99 | 80, 85, 80 |
| `baseline` | 191, 192, 197 | 9.5, 9.5, 9.2 | 99, 99, 99 | 1.36, 1.37, 1.35 | 0.10, 0.12, 0.11 | 99, 99, 99 | 65, 65, 65 |
| LiveKit, `GOMAXPROCS=3` | 64, 62, 63 | 30, 30, 30 | 94, 93, 94 | 10.1, 9.2, 8.8 | 0.30, 0.84, 0.27 | 93, 90, 94 | 120, 105, 85 |
| LiveKit, `GOMAXPROCS=4` | 54, 55, 52 | 34, 35, 35 | 95, 94, 95 | 9.2, 8.8, 9.0 | 0.26, 0.33, 0.21 | 96, 94, 96 | 80, 75, 70 |

The ratios to the better LiveKit are 4.0, 4.2 and 4.3, and to `baseline` 1.35, 1.36 and 1.36. That gain came with 15 to 20 ms more delay. Stall is still just over 0.1%.

## Third comparison, on an idle machine

`compare.sh`, one run of 26 s for each row at 84618a6 (the second, fourth and sixth with profile-guided optimization, which made no difference), to find LiveKit's best point:

| Participants | LiveKit's threads | LiveKit a core | Its quality | Its stall | Steadycall a core |
|---|---|---|---|---|---|
| 90 | 1 | 100 | 91% | 0.3% | 355 |
| 180 | 2 | 94 | 67% | 4.8% | 468 |
| 180 | 3 | 79 | 96% | 0.3% | 469 |
| 600 | 6 | 101 | 23% | 44% | 421 |
| 600 | 8 | 77 | 82% | 2.9% | 472 |
| 600 | 12 | 61 | 94% | 0.4% | 446 |

LiveKit is cheapest when small and Steadycall when large, so the ratio at usable quality runs from 3.6 to 7.3. The published runs, at b11d7b4, use the full scenario and 12 threads, and give 7.5 to 8.5.
A series of runs with 10 threads on a contended host was discarded: two of its three runs ended with errors from LiveKit, and the third had 304 against 68 a core with LiveKit at 37% quality.
