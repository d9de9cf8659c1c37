> The figures are those of commit a0b6490. [media-port.md](media-port.md) says what the product has of it.

# Sending by deadline, from a model of the link's queue

## Problem

With the fallback stream in place, 60% of the stall on weak links still followed a fall of the downlink's rate. The node sends for a round
trip and about 55 ms more before it can know of a fall. By then the queue is full, and it drops small packets too. Feedback reports those
losses a whole queue later, and every later fallback frame depends on the lost ones.

Figures are percentages for weak receivers in `sim`. The code changed between rows, so compare only the two figures of one row.

| Mix | Content | Noise in stall |
|---|---|---|
| Rooms | The links of `peak.yaml`; 85 to 170 people in rooms of 2 to 18, 50 to 60% of them weak | 0.15 for one seed, 0.03 for eight |
| Tail | Rooms of 15 with round trips of 130 to 160 ms, which is what the worst 1% consists of | 0.1 for three seeds |
| Small | Rooms of five with round trips of 100 to 160 ms | 0.05 |
| Odd | The link types of `difficult-links.yaml` with other values; one seed | 0.3 |

A *search* is an orthogonal design: 8 or 16 runs for each of 4 to 12 seeds, with up to 14 parameters at two values each. Its noise is about 0.02.

## What was kept

| Change | Mix | Before, after |
|---|---|---|
| Replay the packets in flight through a drop-tail queue, in place of one hold after each collapse | Rooms, no fallback yet | Stall 4.30, 4.26; audio loss 0.73, 0.64 |
| Run that replay at an upper bound of the rate, which one slow packet can give | The same | Stall 4.26, 4.08; audio loss 0.64, 0.58 |
| Both | Odd, 1.5 s buffer | Stall 3.38, 2.48; audio loss 2.04, 1.14 |
| Count gaps, not lost packets, to detect a policer | Odd, no fallback yet | Steady 3.9, 2.1; swinging 10.0, 5.9. Underruns on the steady one rose from 7 to 12 |
| Serve fallback streams first, by deadline, together with the next two rows | Rooms, one seed | 3.46, 3.0, counting shown frames only |
| Resend fallback packets that the model saw overflow | The same | 2.60, 2.36. Behind a 200 ms queue, over 12 seeds: 0.31, 0.03 |
| A paused tile keeps its timely frames until the notice arrives | The same | 2.55, 2.36 |
| Send an upper fallback frame when its base frame is late | Tail | 2.43, 2.27 to 2.44: within the noise. Quality rose by 1 point |
| Admit fewer fallback tiles (0.72 of the budget for 0.88; we chose 0.82) | Tail, search | Stall -0.20, audio loss -0.10, paused +6 |
| Sharp packets wait for a queue of 15 ms, not 35 (we chose 18) | Tail, search | Stall -0.05 |
| The margin follows the link's risk (83% of the capacity for 92%) | Small, search | Stall -0.08, audio loss -0.07, quality -2.6 |
| A queue counts as another flow's after 0.8 s, not 1.5 | A TCP flow | 2.00, 1.19, and no effect in Rooms |
| No duplicates of a screen's packets | Rooms of 7 with a screen, search | Stall -0.65, quality +3.8 |
| A slow receiver caps a screen at 55% of its link, not 72% | The same | Stall -0.31. Good links lost about 2 points of quality |

## What did not help

| Attempt | Result |
|---|---|
| A cap on the rate of weak links | Tail: stall 2.46 uncapped, 2.31 at 1,500 kbps and 1.71 at 800 kbps, where quality fell from 63 to 30 |
| Duplicates of every fallback packet at risk (limit 0.004 for 0.03) | No change in stall, and 1.5 points less quality |
| Duplicates of sharp base frames | Quality 53.8, 48.4; picture changes 18, 24 |
| Sharp base frames 60 ms ahead of the pacer | Stall 1.74, 1.91, for 0.9 points of quality |
| Stopping a sharp stream at its first frame that will be late | Stall 2.62, 2.72; quality 54.3, 50.6 |
| Holding sharp video after 75 ms without feedback | Within the noise |
| A rate bound from 2 ms of evidence, not 10; probes twice as often | 1.74, 1.77; and 1.84 |
| Serving streams that have stalled anyway last | Stall +0.03 |

We expected the choice of rate to be the main lever, and it is a weak one. A drop-tail queue does the same damage however far it
overflows, and in a large room audio and the fallback streams alone take most of a collapsed link, so the queue drains slowly. One point of
quality buys about 0.04 of stall through the margin, and 0.02 through a cap. A stall budget for each receiver was therefore not built.
The exception is a deep buffer, where a cap of 2 Mbps took stall from 1.64 to 1.17 for 5.5 points of quality. We had no quality to spare there.

## Audio

Three quarters of the lost audio had a weak link at both ends. About half of that waited in the downlink's full queue. Most of the rest was repaired
on the uplink, and then had no time for a repair on the downlink.

| Change | Audio loss before, after |
|---|---|
| Send a frame that the uplink repaired three times | 0.72, 0.52 with 8% loss on both hops |
| Also request the lost packet that holds the missing frame's RED copy | 0.52, 0.45 on the same links |
| A REMB of 200 kbps, not 280, while a slow uplink drains | Small: 1.20, 1.08. At 150 kbps, 1.12 |
| No RED copy behind a queue of 90 ms, not 200 (we chose 130) | Tail: audio loss +0.09, stall -0.11 |
| Fallback packets behind a queue of 240 ms, not 120 | Tail: audio loss +0.20, stall -0.08. The limit now follows the age of the audio |
| Not kept: duplicates of all audio, resending after an overflow, spaced or earlier NACKs, an earlier REMB | Each within 0.02 |

The worst 1% of `peak.yaml` fell only from about 1.85 to 1.5, partly because the fallback streams slow the draining of the queue.
Most of what remains was sent before the node could know of the fall. A second RED copy on the uplink is untried; browsers would need an encoded transform for it.

## Layers on a steady link

One tile at 1,400 kbps changed layer 32 times a minute, since a hysteresis of 5% was less than the noise of the estimate and of the layer's cost.
A layer now stays until it needs 18% more of the estimate. That alone gave 8 changes, and quality rose from 40 to 60%. A margin for a layer at half its
frame rate, and fill that repeats retransmissions first, brought it to 2.8, and to 3.9 at 550 kbps. Nearly all of those are short
falls to the fallback stream. Comfort noise also counted as a speaker, which moved the budget by up to 130 kbps.

## Faults that this work introduced

- Continuous loss doubled the policer's hold at each report, and kept a recovered link at the floor for 8 s.
- One fallback stream at the floor left the limiter no room for a probe. After a takeover from a lossy node, 3 of 150 runs broke promise 3; with the fix, none of 110.
- Packets expired from the flight after a second, although they still waited in a deep buffer.

## Heavy random loss is no policer

Random loss above about 25% looked like a policer, and each cut led to the next, down to the floor. Each cut is now a trial. If the next 40 packets lose about the same share, and the
delivered rate has fallen, the loss is random. The estimator then restores the capacity and accepts that share for up to 20 s, after which it cuts and tests again.

The runs had one node and two rooms of four for 30 s, with a `packet-loss` fault of 10 s, on 24 seeds. Each cell has the figure before and after.

| Loss | Runs that broke a promise | Stall on clean links | Audio loss on clean links |
|---|---|---|---|
| 30% | 0, 0 | 22.2, 0.2 | 7.6, 0.1 |
| 45% | 3, 0 | 31.2, 0.5 | 15.1, 0.5 |
| 60% | 5, 1 | 34.8, 3.5 | 21.4, 2.0 |

In the remaining failure, a tile that was not paused needed 3.7 s. Three links of `difficult-links.yaml`, on 12 seeds, hardly changed:

| Link | Stall | Quality |
|---|---|---|
| policer | 0.12, 0.12 | 64.8, 64.6 |
| swinging-policer | 0.54, 0.55 | 47.4, 48.3 |
| long-loss-bursts | 1.42, 1.40 | 50.9, 50.9 |

Trials on uplinks failed: a policed sender delivered 403 of 600 pictures, probably because an encoder follows a cut late. Uplinks therefore still take heavy random loss for a policer.

## Further attempts at the tail

Three rooms of 15, half of the members weak with round trips of 130 to 160 ms, for 60 s. The worst 1% is one member, and its noise is about 0.3. None was kept.

| Attempt | Seeds | Worst 1% | Stall | Picture changes | Quality |
|---|---|---|---|---|---|
| Probe trains of 35 ms, not 60 | 6 | 5.35, 4.91 | 2.46, 2.40 | 17.5, 16.9 | 58.1, 57.6 |
| The same | 12 others | 4.76, 4.60 | 2.33, 2.30 | 16.6, 15.9 | 57.7, 57.1 |
| Fill to 92% of the estimate, not 96% | 6 | 5.35, 4.98 | 2.46, 2.44 | 17.5, 17.6 | 58.1, 58.2 |
| Upper fallback frames behind 25 ms of queue, not 45 | 6 | 5.35, 5.23 | 2.46, 2.55 | 17.5, 17.2 | 58.1, 58.4 |

## The peak

`steadycall sim scenarios/peak.yaml --seed N`, on seeds that were not used for tuning. The build was commit 9e3bd03 with tracing added.

| Seed | Worst 1% | With pauses | Weak mean | Worst-1% audio loss | Weak quality, mean and p5 | Underruns | Picture changes a minute |
|---|---|---|---|---|---|---|---|
| 7008 | 2.87 | 3.48 | 0.83 | 1.34 | 57, 43 | 4.5 | 14.0 |
| 7009 | 2.82 | 3.40 | 0.83 | 1.58 | 56, 42 | 4.8 | 13.5 |
| 7010 | 2.94 | 3.70 | 1.01 | 1.50 | 56, 42 | 4.4 | 13.4 |
| 7011 | 3.38 | 4.08 | 0.97 | 1.49 | 57, 44 | 5.1 | 13.1 |

Seed 7008 broke promise 2 once: a tile went back by two frames just after a takeover.

## Scenarios that were not used for tuning

Each cell has commit 7f5a4ee and then 9e3bd03, which includes the fallback stream. Each scenario ran once, with its own seed, and no run broke a promise.
The screen-share row prompted the two changes for screens above, which were then measured on another mix (4.49 at 7f5a4ee, 3.28 before them, 1.86 after).

| Link | Stall | Audio loss | Quality | Underruns |
|---|---|---|---|---|
| **`held-out.yaml`** | | | | |
| churn | 6.09, 3.45 | 2.16, 2.33 | 61, 52 | 4.6, 4.7 |
| good | 0.68, 0.68 | 0.21, 0.24 | 92, 91 | 0.0, 0.0 |
| long-queue | 4.29, 2.22 | 2.37, 1.71 | 72, 65 | 10.4, 9.1 |
| medium-queue | 5.46, 1.96 | 1.97, 1.60 | 60, 55 | 5.0, 3.8 |
| quick-speakers | 2.87, 0.95 | 0.63, 0.66 | 56, 51 | 7.7, 7.0 |
| screen-share | 3.95, 3.44 | 0.78, 0.82 | 59, 49 | 9.2, 8.7 |
| short-queue | 2.26, 0.18 | 0.08, 0.10 | 68, 61 | 6.8, 4.9 |
| speaker-view | 2.97, 1.02 | 0.67, 0.67 | 60, 55 | 7.1, 6.3 |
| thin-uplink | 0.39, 0.11 | 0.10, 0.06 | 85, 83 | 3.8, 3.2 |
| vp9 | 1.45, 0.47 | 0.36, 0.36 | 72, 68 | 5.0, 5.4 |
| **`difficult-links.yaml`** | | | | |
| competing-tcp | 7.70, 5.11 | 3.98, 4.18 | 55, 54 | 3.5, 5.6 |
| deep-buffer | 3.31, 1.59 | 1.95, 1.28 | 71, 65 | 8.0, 6.6 |
| high-jitter | 5.53, 2.31 | 2.53, 1.57 | 64, 55 | 8.3, 7.7 |
| long-loss-bursts | 5.30, 1.14 | 1.30, 0.95 | 57, 52 | 5.3, 6.1 |
| policer | 3.56, 0.10 | 0.00, 0.02 | 69, 62 | 5.3, 11.1 |
| reordering | 2.83, 0.68 | 0.62, 0.49 | 63, 55 | 3.7, 3.9 |
| shallow-buffer | 1.87, 0.35 | 0.45, 0.33 | 68, 60 | 4.5, 2.8 |
| swinging-policer | 11.50, 0.41 | 0.30, 0.19 | 52, 48 | 5.3, 10.9 |
| **`recorded-links.yaml`** | | | | |
| good | 1.04, 0.75 | 0.36, 0.50 | 93, 91 | 0.0, 0.0 |
| hsdpa-01 | 3.15, 0.93 | 1.08, 0.94 | 51, 45 | 10.3, 6.2 |
| hsdpa-02 | 2.29, 0.95 | 0.94, 0.94 | 71, 67 | 10.7, 6.8 |
| hsdpa-03 | 2.52, 1.09 | 0.52, 0.43 | 67, 64 | 5.3, 4.6 |
| hsdpa-04 | 3.66, 1.54 | 1.14, 1.07 | 59, 56 | 3.7, 2.7 |
| hsdpa-05 | 2.57, 0.82 | 0.83, 1.11 | 51, 44 | 10.6, 7.3 |
| hsdpa-06 | 4.23, 1.71 | 1.08, 0.84 | 48, 41 | 14.1, 5.5 |
| hsdpa-07 | 3.21, 1.11 | 1.05, 1.39 | 49, 43 | 6.6, 4.1 |
| hsdpa-08 | 7.72, 4.10 | 4.34, 3.23 | 46, 41 | 14.0, 10.1 |
| hsdpa-09 | 3.04, 1.04 | 0.82, 0.84 | 53, 49 | 5.9, 3.0 |
| hsdpa-10 | 4.15, 1.61 | 0.74, 0.68 | 52, 45 | 12.7, 6.1 |
| hsdpa-11 | 2.95, 0.96 | 1.10, 1.22 | 58, 54 | 6.3, 4.5 |
| hsdpa-12 | 3.81, 1.18 | 1.17, 0.68 | 51, 45 | 8.9, 5.5 |
