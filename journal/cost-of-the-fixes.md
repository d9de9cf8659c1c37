# What the correctness fixes cost

`steadycall load scenarios/peak.yaml` ran three times each on 7f5a4ee and c4d66c8, alternately, on an idle virtual machine with 32 AMD EPYC vCPUs. Each commit used its own clients and checker. No run had a violation or a spurious takeover.

| Figure | 7f5a4ee | c4d66c8 |
|---|---|---|
| Stall, worst 1% | 8.42, 8.98, 8.71% | 9.22, 8.92, 8.80% |
| Stall, mean | 1.41, 1.41, 1.40% | 1.67, 1.66, 1.67% |
| Audio gap, p99 | 510, 455, 426 ms | 469, 457, 457 ms |
| Video gap, p99 | 951, 1,039, 1,009 ms | 930, 956, 1,018 ms |
| Video gap, maximum | 1,495, 1,130, 1,466 ms | 1,597, 1,881, 1,494 ms |
| Rejoins after a failure | 4, 4, 1 | 9, 11, 10 |
| Rejoins in all | 4, 5, 2 | 12, 14, 11 |
| Participants a core | 335, 348, 320 | 308, 304, 283 |

A core carries 9% fewer participants by the medians. The nodes handle 1.7% more packets, which fits the [beacons](watermarks.md); the rest was not profiled.
The stall rose on good links, because tiles wait for a keyframe instead of rewinding. Nothing was tuned.

## Again at 7587c66

The method and the kind of machine were the same, and 7f5a4ee ran again. All six runs were valid, with no violation, refused join or spurious takeover.

| Figure | 7f5a4ee | 7587c66 |
|---|---|---|
| Stall, worst 1% | 8.65, 8.80, 8.49% | 8.76, 8.71, 9.03% |
| Stall, mean | 1.39, 1.40, 1.38% | 1.68, 1.72, 1.71% |
| Audio gap, p99 | 415, 409, 390 ms | 415, 369, 360 ms |
| Video gap, p99 | 948, 951, 853 ms | 1,043, 1,068, 1,262 ms |
| Video gap, maximum | 1,159, 1,190, 1,734 ms | 1,525, 1,950, 1,480 ms |
| Rejoins after a failure | 6, 5, 3 | 5, 7, 4 |
| Rejoins in all | 7, 6, 4 | 11, 12, 8 |
| Participants a core | 351, 356, 341 | 317, 310, 317 |

A core carries 9.7% fewer participants by the medians, against 9.3% at c4d66c8. That difference is smaller than the spread between runs, and 7f5a4ee's own median moved by 5% between the two series.
The planning figure stays at 320: 360 × 317 / 351 is 325, rounded down to a multiple of ten.

The video gap's p99 is above 7f5a4ee's in all three runs, which it was not at c4d66c8, and the third run misses the goal of 1.2 s. The cause was not traced. Nothing was tuned.
