# What the fixes since 0ebace08 cost

Three runs of each commit, alternately, on a machine with 32 cores that ran nothing else. The figures are in the order of the runs.

## The peak

`steadycall load scenarios/peak.yaml --seed 27011001 --duration 85s`, against 43957ba0. The seed tuned nothing. A run this short has one crash, and a higher worst 1% than the headline's 180 s.

| Figure | 0ebace08 | After |
|---|---|---|
| Video stall, worst 1% | 3.27, 3.26, 3.06% | 3.26, 3.23, 3.29% |
| Audio gap after the crash, p99 | 394, 358, 326 ms | 469, 312, 345 ms |
| Video gap, p99 | 585, 576, 534 ms | 701, 514, 577 ms |
| Rejoins | 0, 0, 0 | 1, 0, 0 |
| First audio, p99 | 1,973, 1,947, 1,956 ms | 1,945, 1,948, 1,952 ms |
| Participants a core | 301, 312, 302 | 308, 312, 292 |

The first run of 0ebace08 had **one violation of promise 2**. Its detail was not kept, and it has not recurred, so it is a lead.

## The control plane

`bench/control -store-cores "0-1 2-3 4-5" -down 15s`, against 1e246b7a. Latencies at p99, in milliseconds.

| Request | 0ebace08 | After |
|---|---|---|
| A join in the surge | 140, 114, 109 | 181, 127, 138 |
| Chat in the surge | 297, 324, 305 | 315, 268, 319 |
| Chat on a healthy cluster | 13, 15, 13 | 13, 13, 14 |
| A mute on a healthy cluster | 23, 20, 24 | 18, 17, 23 |
| A removal on a healthy cluster | 27, 28, 17 | 22, 21, 24 |
| A mute with a node down | 27, 22, 30 | 19, 31, 14 |
| A mute just after a node's crash | 121, 83, 103 | 101, 100, 115 |

Only the surge's joins may be slower at p99, by about 25 ms; their median fell from 17 to 15 ms. The entries of the single decisions have the costs that these runs do not show, such as [a burst of messages](echo-after-text.md) and [the upgrade](mesh-version-3.md).
