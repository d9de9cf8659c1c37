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
