# What the work on speed gained

All changes together, against 0ebace08: three runs of each, alternately, on an idle machine with 32 cores, with seeds that tuned nothing. The figures are in the order of the runs. The linked entries have each gain alone.
The budget for separate machines holds one more run at full size, which is kept for the last fixes. So [the table](where-the-time-goes.md#at-full-size) has not been measured again.

| Figure | Limit | Goal | 0ebace08 | After | What stands in the way |
|---|---|---|---|---|---|
| **`peak.yaml`, 180 s, at baec8044** | | | | | |
| [First audio](join-round-trips.md), p99, s | 0.7 | 1.4 | 1.79, 1.74, 1.69 | 1.41, 1.42, 1.41 | A lost SYN costs 1 s. |
| Participants a core | 790 | 400 | 276, 289, 314 | 323, 327, 316 | The kernel and SRTP take [1.5 ms](message-cost.md) of the 2.5 that the goal allows, and [forwarding](forwarding-layout.md) would have to halve. |
| Worst-1% stall, % | 1.4 | 1.5 | 1.94, 1.84, 1.74 | 1.99, 1.87, 1.74 | [Collapses of downlinks](weak-uplinks.md) are 1.75 of 2.1 points. |
| Audio gap after a crash, p99, ms | | | 370, 385, 305 | 375, 420, 372 | |
| Video gap, p99, ms | | | 636, 613, 604 | **946, 645, 1,227** | The [refusal of replays](bugs/srtp-replay-after-takeover.md) |
| **`region-loss.yaml`, 80 s, at 7cbba508** | | | | | |
| First audio before the loss, p99, s | 0.7 | 1.4 | 2.39, 2.34, 2.53 | 1.71, 2.02, 1.72 | The commit across regions takes 0.85 s at p99. |
| The same in the surge that the loss hits | | | 3.8, 7.9, 4.5 | **4.5,** 5.5, **6.0** | Not traced |
| [Audio gap](region-takeover.md), p50, ms | 450 | | 756, 775, 784 | 570, 583, 504 | A node may pause for 200 ms without losing its rooms. |
| Audio gap, p99, ms | | | 1,199, 1,122, 1,053 | **1,731,** 753, **1,149** | Probably members who have just joined |
| [Clients that restart ICE](harmless-rejoins.md), % | 0 | 5 | 68, 83, 86 | 0.4, 0.4, 0.4 | A further 1.1, 0 and 0.7% got a new session. |
| Misses of promise 3 | | 0 | 1, 0, 0 | 0, 0, 1 | A weak receiver's paused tile |
| **The presenters, in `sim`, on six seeds** | | | | | |
| [Worst-1% stall](screen-stall.md), mean of the seeds, % | 1.7 | 3 | 5.17, before the change for screens | 5.24 | The wait for media connections, and collapsing uplinks |

The takeover itself takes 0.27 s at p50 and 0.38 to 0.42 s for the last room in `sim`, against a goal of 0.3 and 0.4 s. The host took CPU time from the first three runs of `region-loss`, two of which were those of 0ebace08.
The cost of a core varies with the host by more than the gain, so the paired runs of the two entries on cost measure it better: 7.6% and 2.2%.

## After the later fixes

The peak ran again at 8d80b5ba, in the same way and on the same seeds.

| Figure | 0ebace08 | After |
|---|---|---|
| First audio, p99, s | 1.80, 1.75, 1.74 | 1.47, 1.41, 1.35 |
| Participants a core | 272, 288, 309 | 299, 298, 316 |
| Worst-1% stall, % | 2.06, 1.82, 1.80 | 2.03, 1.84, 1.62 |
| Audio gap after a crash, p99, ms | 382, 406, 350 | 372, **487,** 316 |
| Video gap, p99, ms | 635, 564, 728 | 641, 604, 604 |

The video gap is back at the release's. The gain in participants a core was 17, 13 and 1% before these fixes, and is 10, 3 and 2% now. The host varies by as much, so their cost in CPU is not resolved.

## A region's loss, after the last fixes

`load scenarios/region-loss.yaml --duration 80s` ran on seeds 27011301 to 27011303, alternately with each build, on a quiet machine. No run had a violation.

| | 0ebace08 | c8523c5d |
|---|---|---|
| Affected members who report a rejoin | 93, 92, 85% | 38, 22, 18% |
| Audio gap, p50 | 820, 795, 779 ms | 554, 576, 513 ms |
| Audio gap, p99 | 1,520, 1,038, 1,002 ms | **1,842**, 738, 680 ms |
| Audio gap, longest | 1,888, 2,294, 1,175 ms | **2,559, 2,718**, 690 ms |
| Video gap, p99 | 2,360, 1,269, 1,958 ms | 2,128, 1,263, 1,929 ms |
| First audio at p99, before the loss | 2.6, 2.2, 2.4 s | 2.3, 1.7, 1.8 s |
| The same, in the surge that it hits | 5.6, 7.3, 3.6 s | 5.2, 4.3, **4.0** s |
| The same, 10 to 20 s after it | 3.2, 3.1, 3.8 s | 1.8, 2.7, 2.5 s |
| New standby, p99 | 5.1, 9.3, 4.8 s | **5.4**, 3.4, 3.7 s |

## The comparison with LiveKit

It left the manual, since it predates the fallback stream. `bench/livekit/compare.sh LIVEKIT_SERVER 12 --duration 34s` on seeds 611 to 613 put 600 participants on each server at once. A core carried 429 to 461, against 53 to 60 for LiveKit 1.13.5, or 100 at its best size.

## The peak, after the last fixes

Seeds 27011401 to 27011403 ran for 180 s, alternately with each build. The host withheld 1,601 s of CPU from the third run of 71f7a536, 29 s from the first of 0ebace08, and under 2 s from the others.

| | 0ebace08 | 71f7a536 |
|---|---|---|
| Worst-1% stall | 2.06, 2.03, 2.09% | **2.13, 2.16, 2.48%** |
| Audio gap, p99 | 400, 471, 391 ms | 363, 394, **411** ms |
| Video gap, p99 | 579, 650, 579 ms | **668, 700, 644 ms** |
| First audio, p99 | 1.91, 2.07, 1.78 s | 1.61, 1.78, 1.49 s |
| Participants a core | 242, 268, 306 | 276, 329, **230** |

The video gap is 50 to 90 ms longer on every seed. Refusing replays after a takeover and leaving room for the previous owner's traffic both cost time there, but were not measured apart. The stall is 0.1 points worse in the two undisturbed pairs; at 8d80b5ba it was 0.1 to 0.2 better, on other seeds.
