# Links and calls that the peak lacks

## Problem

The goal is a worst-1% stall of 3% beyond `peak.yaml`. We tuned on the profiles of `tail.yaml`, one at a time, in rooms of 2 to 7 for 80 to 150 s.
`tail-held-out.yaml` was run only for the results. Figures are percentages from `sim`.

## What was kept

Each row has one change, on 4 to 12 seeds from 101 that tuned nothing. The first four come from [commit a0b6490](other-links.md).

| Change | Link | Before, after |
|---|---|---|
| Only a sender that exceeds its limit gets raw feedback. One beside another flow claims its share | TCP upload | Worst 1% 14.7, 1.3; its good viewers' quality 68, 91 |
| The same | Uplink of 150 to 700 kbps | Worst 1% 1.9, 0.5 |
| A screen's lowest layer gets 40% of the slowest link, not 72% | Screen share | Worst 1% 5.3, 2.3; good links' quality 84.0, 83.2 |
| That limit is held for 4 s, not 1 | Screen share | Worst 1% 5.3, 4.4. Beside the previous row only the paused share falls, from 5.7 to 4.7 |
| Jitter includes a dense stream's mean delay above the minimum | 80 ms of jitter | Quality 74, 98 |
| After three probes at one policed rate, the pause doubles up to 32 s | Constant policers | Keyframes 12.0, 8.4; picture changes 11.8, 7.1; underruns 9.4, 4.3 |
| The same | Policers that change every 5 to 20 s | Quality 62.2, 60.6 |
| A request for a duplicate is sent twice from a round trip of 180 ms | Steady, 250 ms, 5% loss | Stall 1.38, 1.30 |
| A missing upper screen layer's cap alternates, so that Chromium probes again | Chromium on busy cores, 4 and 6 runs | Full resolution after 8.5 to 14.2 s, and 3.5 to 6.5 s |

A path that keeps the order of packets delays a dense stream by nearly its whole jitter, with little variation. The estimator measured only the variation, and took the rest for a queue.

## Faults of this work

- The new jitter measure first applied to sparse streams too, whose own queue it took for jitter. A recorded link stalled for 2.6, not 2.3.
- It took the queue at a session's start for 100 ms of jitter. That exposed an older bug: a sample had to span twice the jitter but ended at 160 ms, so the estimate froze, and one member of the peak stalled for 6 s. Both are fixed.
- The longer pause first followed one chance match of rates, which cost a swinging policer 5 points of quality.

## What did not help

| Attempt | Result |
|---|---|
| The limiter's transit reserve of 1,200 bytes | Stall 0.84, 0.88 on weak links. No run here exceeded promise 4 without it. Real networks were not tried |
| A REMB of 200 kbps while a slow uplink drains; stopping layers at the first rate bound | Within the noise |
| Requesting the fallback packets that a collapsing uplink has probably dropped | Stall 4.71, 4.68 at long round trips |
| Requests for duplicates while a queue drains, or 20 to 30 ms sooner or later | Within the noise |
| A start without 720p, or within a budget of 1 Mbps | No gain, although most weak uplinks overflow at the join |

## Long round trips

These miss the goal, and we found only trades. The node learns of a collapse after a round trip, by when the queue is full. At 250 ms, a queue of 100 to 250 ms already makes a frame late.

| Round trips of 200 to 300 ms, swinging both ways | Worst 1% | Quality: distant, good |
|---|---|---|
| The product | 7.3 | 42.5, 82 |
| Downlinks capped at 1,200 kbps | 6.3 | 31.5, 82 |
| Downlinks capped at 700 kbps | 5.7 | 22.1, 83 |
| Uplinks capped at 600 kbps | 5.6 | 40.9, 64 |

On a similar mix, charging the [stall budget](stall-budget.md) for measured lateness in every view took the worst 1% from 6.7 to 5.8, and quality from 41.8 to 36.1. We left it out, since it pays with a smaller picture.

## Results

Means of seeds 201 and 202. The later build also has other work on the allocator and on playout. No run broke a promise.

| Worst-1% stall | ed375955 | 22e6a152 |
|---|---|---|
| `tail-held-out.yaml` | 11.2 | 2.0 |
| `tail.yaml`, now bounded by its distant links | 10.9 | 5.4 |
| `recorded-links.yaml` with 8 rooms for 120 s, seeds 101 to 104 | 3.0 | 3.0 |

The distant links of the held-out mix lose less and collapse less often, and stall for 0.8 on average, against 4.0 in `tail.yaml`. `global-peak.yaml` was not run.
