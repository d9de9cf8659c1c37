# Results after regions

Three alternating runs of each commit on 32 AMD EPYC vCPUs, without warm-up, listed in order. No run had a refusal or a violation.
Each commit ran with its own load generator and checker.

## Is the peak worse?

No, in stall and cost. `load scenarios/peak.yaml --duration 240s --seed 7301`. The first baseline run waited 54 s for the host's CPUs, and the others about 1 s.

| | a844f4a3 | 62febfaf |
|---|---|---|
| Stall, worst 1% | 1.89, 1.83, 1.81% | 1.83, 1.79, 1.63% |
| The same, by shown frames | 2.43, 2.21, 2.26% | 2.31, 2.21, 2.18% |
| Stall, mean | 0.26, 0.25, 0.26% | 0.25, 0.25, 0.25% |
| Audio loss, worst 1% | 1.35, 1.31, 1.29% | 1.35, 1.25, 1.25% |
| Quality on weak links | 55.0, 55.2, 55.2% | 55.3, 55.4, 55.1% |
| Gap p99, audio | 345, 337, 418 ms | 438, 365, 386 ms |
| Gap p99, video | 695, 652, 846 ms | 705, 673, 689 ms |
| Rejoins of the affected | 1, 2, 1 | 3, 1, 1 |
| All rejoins | 2, 2, 4 | 6, 1, 1 |
| Participants a core | 249, 284, 286 | 298, 288, 295 |

The median audio gap is 41 ms longer, within the baseline's range. Commit 3b74dd12 had no rejoin of the affected (media-port.md); both of these have some, which is not traced.

## The global peak

`load scenarios/global-peak.yaml --duration 85s --seed 8417`, a new seed. The duration includes the crash at 45 s and omits the isolation at 105 s.
The first baseline run waited 242 s for the host's CPUs, and the others under 3 s.

| | a844f4a3, which ignores regions | be37b27a |
|---|---|---|
| Stall, worst 1% | 14.40, 12.49, 12.01% | 7.26, 7.31, 7.25% |
| The same, by shown frames | 21.6, 16.7, 15.6% | 10.5, 10.8, 10.7% |
| Stall, mean | 1.97, 1.68, 1.66% | 0.68, 0.68, 0.68% |
| Audio loss, worst 1% | 11.60, 10.25, 9.35% | 6.20, 5.60, 6.59% |
| Delay p95 between good links | 260, 260, 255 ms | 150, 150, 150 ms |
| First audio p99 | 2,609, 2,773, 2,593 ms | 2,333, 2,322, 2,304 ms |
| Needless takeovers | 3, 2, 1 | 0, 0, 0 |
| Planned moves | 0, 0, 0 | 20, 18, 19 |
| Rejoins of the affected | 4, 14, 3 | 0, 0, 0 |
| Rejoins without a fault | 21, 11, 17 | 4, 5, 2 |
| Gap p99, audio | 593, 723, 640 ms | 336, 399, 347 ms |
| Gap p99, video | 830, 1,866, 1,127 ms | 874, 839, 786 ms |
| Participants a core | 188, 220, 212 | 251, 253, 222 |

Both stall goals are missed: 7.3% against 2.5%, and 0.58 of the baseline's median against a third. The smaller, longer runs of regions.md gave 4.2 to 4.5%.
Of the 7.3 points, 4.1 to 4.2 are falls of the downlink's rate and about 1 is the start of tiles. A short run probably raises the worst 1%, since one fall weighs more.

Not measured: the full 300 s, delays within and across regions apart, and the round trip to the store that the goal for first audio needs.

## The loss of a region, with sections

`load scenarios/region-loss.yaml --duration 105s --seed 8523`, a new seed, with the code of 7ad874ad: 1,098 participants, and `eu` away from 50 to 95 s.
The runs alternated with those of a copy whose action is `isolate-peers`. The video gap ends with a shown picture, unlike those above. No run had a violation.

| | `isolate` | `isolate-peers` |
|---|---|---|
| Valid | **No**, yes, yes | **No, no, no** |
| Wait for the host's CPUs | 1,186, 801, 2 s | 5, 1,169, 561 s |
| Generator's lag, p99 | 86, 27, 3 ms | 3, 79, 17 ms |
| Never admitted | 0, 0, 0 | 2, 0, 1 |
| Refused at least once | 1, 2, 4 | 57, 59, 59 |
| Affected | 303, 304, 302 | 304, 301, 301 |
| Of those, rejoined | 288, 286, 278 | 89, 79, 59 |
| Of those, new sessions | 1, 0, 0 | 24, 5, 5 |
| Rejoins without a fault | 191, 11, 4 | 56, 67, 9 |
| Needless takeovers | 0, 0, 0 | 10, 1, 1 |
| Audio gap, p50 | 1,440, 1,370, 1,349 ms | 128, 135, 106 ms |
| Audio gap, p99 | 1,895, 1,821, 1,938 ms | 938, 1,081, 1,069 ms |
| Audio gap, longest | 2,471, 2,598, 2,482 ms | 5,138, 1,108, 4,166 ms |
| Video gap, p99 | 2,398, 2,315, 2,865 ms | 1,533, 1,659, 2,585 ms |
| Video gap, longest | 2,781, 3,347, 3,257 ms | 5,409, 2,552, 5,223 ms |
| Joins of 45 to 55 s, acknowledgement p99 | 7.7, 6.7, 17.4 s | 47.5, 50.1, 47.5 s |
| The same, first audio p99 | 8.2, 6.3, 4.6 s | 36.5, 36.9, 36.6 s |
| Joins of 60 to 70 s, first audio p99 | 3,370, 2,962, 2,885 ms | 7,720, 7,411, 7,250 ms |
| Stall, worst 1% | 41.2, 17.5, 17.3% | 53.2, 34.7, 29.0% |
| Audio loss, worst 1% | 33.4, 14.5, 12.7% | 85.5, 89.5, 84.9% |

The generator fell behind in the first run of `isolate` and the second of `isolate-peers`. The other two of `isolate-peers` are invalid because joins of the surge still waited at the end, 10 s after the repair.
That is the product's behavior and not the host's: the run with a quiet host had two, and also the most takeovers and new sessions.

The loss meets its goals except the audio gap, and the later joins meet theirs by under 120 ms.
For the partition no answer was wrong, but these figures do not show that calls within one region go on, since the report does not separate them from rooms that span regions.

Not traced: the audio gap, the acknowledgement of 17 s, the refusals, and the needless takeovers and gaps of 4 to 5 s in the partition.
Not measured: a partition of 60 s, and the return of rooms to the region, which takes 2 minutes. The runs cover only the first 10 s after the repair.

## The peak, from ed375955 to c75fe0ea

`load scenarios/peak.yaml --duration 240s --seed 7411`, a new seed: 863 participants. All six runs are valid, with no refusal, violation or spurious takeover, and waited at most 2.1 s for the host's CPUs.
Each commit ran with its own checker. Rows marked † are **not comparable**: a video gap and the first video now end only with a shown picture, and the delay includes unshown sharp frames ([test-review.md](test-review.md)).

| | ed375955 | c75fe0ea |
|---|---|---|
| Stall, worst 1% | 1.90, 1.97, 1.93% | 2.07, 2.11, 1.99% |
| The same, by shown frames | 2.37, 2.43, 2.26% | 2.42, 2.45, 2.34% |
| Stall, mean | 0.28, 0.27, 0.28% | 0.28, 0.29, 0.29% |
| The same, by shown frames | 0.45, 0.44, 0.44% | 0.42, 0.43, 0.43% |
| Paused tile time | 1.84, 1.85, 1.84% | 2.01, 2.03, 2.01% |
| Audio loss, worst 1% | 1.80, 1.85, 1.82% | 1.81, 1.78, 1.82% |
| Quality on weak links | 54.4, 54.2, 54.3% | 54.6, 54.6, 54.6% |
| Quality on good links | 93.6, 93.6, 93.6% | 93.7, 93.7, 93.7% |
| 90p on weak links | 50.0, 50.1, 50.2% | 45.7, 45.7, 45.5% |
| The same, the speaker's tile | 12.0, 12.1, 11.9% | 10.0, 10.0, 9.9% |
| Picture changes a tile-minute, weak links | 11.3, 11.3, 11.4 | 11.7, 11.7, 11.8 |
| Gap p99, audio | 474, 378, 356 ms | 357, 383, 383 ms |
| Gap p99, video † | 701, 673, 797 ms | 913, 918, 947 ms |
| First video p99 † | 1,810, 1,765, 1,791 ms | 2,174, 1,974, 2,259 ms |
| Delay p95 on weak links † | 285, 280, 285 ms | 295, 295, 295 ms |
| Rejoins of the affected | 2, 3, 2 | 0, 2, 1 |
| Rejoins without a fault | 1, 2, 0 | 3, 4, 5 |
| Participants a core | 272, 273, 282 | 281, 292, 294 |

The headline is worse in every run, by 0.14 points at the median, and so are pauses, picture changes and rejoins without a fault. None of these is traced.
Time at 90p has fallen by over 4 points, and a core carries 7% more at the median. The video gap rose by about 220 ms, as the new rule alone made it rise in `sim`.
The seed matters more than the commit: seed 7301, above, had a stall of 1.6 to 1.9% and an audio loss of 1.3%.
