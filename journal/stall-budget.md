> The figures are those of commit a0b6490. [media-port.md](media-port.md) says what the product has of it.

# A stall budget for large grids

## Problem

With [parity](fallback-parity.md), four fifths of a large grid's stall begins before the node can know of a collapse. Only a lower rate before the collapse prevents that.
A lower rate for everybody costs too much quality. But the worst receivers differ from their peers mostly by a few more deep collapses, so a limit can wait until they have had those.

The mixes and their noise are those of [the parity entry](fallback-parity.md#problem).

| Big, 16 seeds | Stall | With pauses | Audio loss | Quality | Stall removed for a point of quality |
|---|---|---|---|---|---|
| No limit | 1.50 | 1.93 | 0.85 | 54.3 | |
| 70% of the capacity, not 83% | 1.41 | 1.97 | 0.83 | 49.2 | 0.018 |
| At most 1,400 kbps | 1.17 | 1.63 | 0.67 | 37.8 | 0.020 |
| At most 1,000 kbps | 0.86 | 1.40 | 0.51 | 29.0 | 0.025 |
| At most 700 kbps | 0.51 | 1.27 | 0.39 | 20.7 | 0.030 |

A queue does the same damage however far it overflows, so a mild limit is the worst buy. A low limit for part of the time beats a moderate one for all of it.
An [earlier entry](deadline-sending.md#what-did-not-help) had rejected a budget by the mean exchange rate, and had overlooked that few receivers need to pay.

## Design

A token bucket holds stalled time. It starts at 0.8 s, gains 0.95% of the time, and stays between -1.2 and 3 s. While it is negative, the estimate is at most twice the lowest one at a
charged stall, and at least 680 kbps. That is the estimate which the node reports, so the estimate error includes it.

| Question | Finding |
|---|---|
| What is charged? | Gaps between fallback frames that the node expects on time. Over 16 runs their sum correlated with a receiver's true stall at 0.85, and was twice as large. Counting only gaps that end behind 100 ms of queue gave about 0.95. |
| Which views? | Six or more tiles, none large. With ten, rooms of 12 and 8 led the list instead. A large tile or a screen would lose too much. |
| Takeovers | The first version began afresh at each, and the busiest node fails every minute. The standbys now get the credit. |
| A large first credit and a slow refill? | That would suit a run of 300 s, and limit a long call most of the time. Not tried. |

## The trade-off

Rooms of 18 and 11 with round trips of 110 to 160 ms, for 300 s on 10 seeds. These are about the most exposed fifth of the weak receivers of `peak.yaml`.
The last three rows have a later build, with about a point more quality.

| Refill, first credit, lowest limit | Worst 13% | Mean stall | Audio loss | Quality |
|---|---|---|---|---|
| No budget | 1.86 | 1.18 | 0.82 | 51.5 |
| 0.8%, 0.6 s, 800 kbps | 1.36 | 0.97 | 0.71 | 42.8 |
| 0.8%, 0.6 s, 680 kbps | 1.27 | 0.93 | 0.69 | 43.3 |
| **0.95%, 0.8 s, 680 kbps** | 1.50 | 1.07 | 0.69 | 48.3 |
| The same, and 90% of the capacity while there is credit | 1.47 | 1.09 | 0.71 | 48.5 |
| The same, with a refill of 0.8% | 1.32 | 0.98 | 0.66 | 45.5 |

We chose the refill for a mean weak quality of about 55% in `peak.yaml`. The price falls on few receivers, so the fifth percentile of quality falls much more than the mean.
A limited receiver sees most tiles at 90p on a link that may be carrying 4 Mbps.

On five groups of `held-out.yaml` (seed 9111, 120 s) the budget took the worst 1% from 5.8 to 5.1, and left the mean. Quality fell by 3.8 points behind long queues, and by at most 1 elsewhere.

## Bytes that bought nothing

These came with the budget. Each was measured alone in a factorial design on Big. Together, on a later build and new seeds, they gave 1.6 points of quality, 4 points less of the speaker
at the fallback, and no change in stall.

| Change | Stall | Audio loss | Quality |
|---|---|---|---|
| No optional upper fallback frames under a sharp stream, from ten tiles. In Small it cost 0.09 of stall. | -0.02 | 0 | +1.0 |
| Optional upper frames leave 4,000 bytes of the limiter, not 1,000 | -0.05 | -0.06 | +0.1 |
| Overlapping speakers get RED from 260 kbps each, not 160 | -0.08 | 0 | 0 |
| No second RED copy (measured on every link, kept for those that limit the picture) | 0 | -0.01 | +0.3 |
| Not kept: upper frames behind 40 ms of queue, not 80, with 80 ms of slack for audio, not 40 | -0.02 | -0.03 | 0 |

## The peak

`steadycall sim scenarios/peak.yaml --seed N`. No parameter was tuned on these seeds, and no run broke a promise. The later build has parity, this entry's changes, and other work of the same period.
It lacks the parity decoders' rule for late frames.

| Build and seed | Worst 1% | With pauses | Weak mean | Worst-1% audio loss | Weak quality, mean and p5 | Paused | Underruns | Estimate error |
|---|---|---|---|---|---|---|---|---|
| b12ecf3, 9101 | 2.68 | 3.08 | 0.77 | 1.41 | 57.3, 44.6 | 7.0 | 5.2 | 13.4 |
| Later, 9101 | 1.59 | 2.17 | 0.60 | 1.17 | 56.7, 39.9 | 6.1 | 4.3 | 9.7 |
| Later, 9103 | 1.71 | 2.30 | 0.63 | 1.13 | 56.4, 37.1 | 7.8 | 3.8 | 9.8 |
| Later, 9104 | 1.69 | 2.18 | 0.62 | 1.28 | 56.2, 39.4 | 6.5 | 3.9 | 9.8 |

All four goals for stall and audio are still missed, and the goal of 45 for p5 quality is further away. A somewhat earlier build without the budget had a worst 1% of 2.24
on seeds 1 to 3, with no tiles at good receivers. The trade-off table suggests that a refill of 0.8% would give about 1.5 for another point of mean quality. We did not run that.

Weak receivers of eight or nine 360p tiles on long round trips had a quality of only about 37 even without the budget. We did not look for the cause.
