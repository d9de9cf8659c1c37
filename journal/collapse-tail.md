> The figures are those of commit a0b6490. [media-port.md](media-port.md) says what the product has of it.

# The worst 1%: what a collapse of the downlink costs

## Problem

With the fallback stream and sending by deadline, the worst 1% of `peak.yaml` still stalled for about 3% of the time. The goal is 1.5%, and it is still missed.

Figures are percentages for weak receivers in `sim`, over 120 s on the links of `peak.yaml`. Good receivers showed no tiles, to save CPU.

| Mix | Content | Stall at the start | Noise of one effect |
|---|---|---|---|
| Tail | Rooms of 10 and 18, 40% weak, with round trips of 130 to 160 ms | 2.18 | 0.02 to 0.03 |
| Small | Rooms of 2, 4 and 7, half weak | About 0.5 | 0.01 |

Most effects come from orthogonal designs with 7 or 11 factors, on 10 to 70 seeds that no earlier design had used. The others compare two variants on 16 to 48 seeds.
The code changed between designs, so the effects do not add up exactly.

## Where the stall is

This is the stall of one tile, in ms, for one change of the link's rate in Tail.

| From, kbps | To 300-450 | To 450-700 | To 700-1,100 | To 1,100-1,800 |
|---|---|---|---|---|
| 700-1,100 | 215 | 31 | 6 | 7 |
| 1,100-1,800 | 351 | 167 | 12 | 3 |
| 1,800-2,900 | 413 | 301 | 113 | 11 |
| 2,900-5,000 | 441 | 320 | 173 | 41 |

After a deep fall the queue is full within about 100 ms. The node learns of the fall a round trip and about 75 ms after it, and its next packet leaves the link 300 ms later still.
Only the first few packets after that can keep a gap under 200 ms, and each tile needs two or three. So the bytes of the fallback streams matter, and their order hardly does.

One traced room of 18, with most of the changes below, divided its stall like this:

| Share | Gap |
|---|---|
| 40% | Began before the node could react, and the tile played on |
| 26% | The same, and the tile was then paused. It counts until the notice has passed the queue. |
| 14% | Began while the queue drained. In the samples that we read, one random loss had no time for its repair. |
| 8% | Loss on a steady link, usually of a packet and then of its repair |
| 5% | The frame reached the node late |
| 7% | The start of the call, and others |

## What was kept

| Change | Stall in Tail | Other effects |
|---|---|---|
| Fallback streams of 16 kbps, not 20, for a camera with four or more tiles and no large one | -0.21 | Small -0.06, paused share -2.3. [SSIM](browser-display.md#the-merge) falls from 0.927 to 0.905. |
| Probe trains of 30 ms, not 60, while the capacity is steady | -0.07 | Picture changes -0.7, quality -0.2 |
| Upper fallback frames leave behind 80 ms of queue, not 45 (measured at 90) | -0.05 | At 170 ms the gain was lost again. |
| A paused fallback stream resumes with a keyframe | -0.04 | Quality +0.3. It had replayed up to 8 s of frames, where one packet does. |
| No resend of unreported fallback packets behind a queue | -0.04 | |
| A paused tile resumes within 72% of the budget that keeps it, not 85% (measured at 70) | -0.03 | With pauses -0.09, paused share +0.8 |
| Sharp packets on a lossy link wait for 9 ms of queue, not 18 | -0.03 | Audio loss -0.025, quality -0.2. Rooms of 30 showed no gain. |
| A sharp stream stays only at half its frame rate or more | 0 | Picture changes -1.1 |
| The speaker's sharp stream displaces tiles within 70% of the budget, not 95% (measured at 75) | 0 | With pauses -0.06, speaker at the fallback +2.7 |

The probe row was measured with every periodic train short. That left the estimate of a new lossy link low for 2 s, so trains are now short only while the capacity has not moved.

On `peak.yaml` these changes raised the underruns from 4.7 to 5.3, and the speaker's time at the fallback from 17 to 19. The speaker's sharp stream had its budget, but the other tiles' upper fallback
frames went first and used it up. Two more changes were measured on Tail with rooms of 7 and 30:

| Change | Stall | Other effects |
|---|---|---|
| Not kept: optional upper fallback frames are dropped while the speaker's sharp frames have waited 30 ms | +0.04 | Speaker at the fallback from 30 to 19, quality +0.6, picture changes -0.5 |
| Kept: fill to 97% of the estimate, not 96% | -0.02 | Underruns -0.3 |

## What did not help

| Attempt | Stall in Tail | Remark |
|---|---|---|
| **Detection** | | |
| Keep a collapse's rate bound across a lost report | 0 | A trace had shown the node resuming its full rate for 50 ms. The queue was full anyway. |
| Cut the estimate at the first bound | +0.01 to +0.06 | |
| Hold sharp video for 60 ms when the next packet is overdue and the last was slow | -0.06 | Quality -0.5, picture changes +0.6, and underruns from 3.6 to 5.8, which misses their goal |
| Feedback every 20 ms | -0.14 | Chromium cannot do it. |
| **Order** | | |
| Keep frames at the node until their deadlines | 0 to +0.08 | |
| Serve tiles that can still be saved first; the smallest backlog first | +0.06; +0.04 | |
| Recompute from the queue model which sent frames will be on time | -0.01 | |
| Resend only the packets that the model dropped, not its whole overflow | +0.05 | |
| Send in bursts each 22 ms, audio and fallback first, so that a full queue drops only sharp packets | +0.21 | Duplicates took the free space, and the wait made frames late. With no wait for the fallback, about 0. |
| **Redundancy** | | |
| Duplicate fallback base frames also under a sharp stream | -0.01 | |
| Duplicate them while the queue drains | +0.07 | |
| Defer a duplicate that finds a queue; resend at a timeout | -0.01; -0.01 | |
| **The fallback's shape** | | |
| 10 fps in one layer at 14 kbps | +0.14 | |
| 10 fps in two layers at 14 kbps | -0.16 | Quality +2.4, and a third fewer fallback packets. But its base frames are exactly 200 ms apart, which passes only with the simulator's perfect camera. |
| 15 fps in three layers | +2.4 | A rough trial that gave the middle layer too little repair |
| No upper frames under a sharp stream at full rate | +0.04 | Small +0.09, quality +0.8, picture changes -0.9 |
| 12 kbps, not 16 | -0.19 | Not kept: we have not measured that picture, and these receivers see it half of the time. |
| **Rate** | | |
| A cap of 1,500 or 1,000 kbps, which also bounds the bytes in flight | -0.28; -0.61 | Quality -13; -22 |
| No sharp streams and no fill at all | -0.89 | Quality -29 |
| No fill | -0.02 | Underruns 16 |
| Pause the tiles of weak senders first | -0.07 | Not kept: it overrides the client's order of tiles. |
| **Picture changes**, from 14.3 | | |
| The client stays at the fallback for 1 s | 0 | Changes -2.0, quality -2.6, speaker at the fallback +12 |
| For 2 s, but only after a second fall | 0 | Changes -1.2, quality -1.3 |
| 40 ms more playout delay | 0 | Changes -1.9. Not kept, since lip sync delays the voices too. |

We did not build forwarding of incomplete frames, because fallback frames and nearly all 180p frames are one packet. The node could omit only 4 of a fallback packet's 78 header bytes.
Shared packets for the fallback frames of all tiles would save about a third of their bytes. [A later entry](fallback-parity.md) has that bound.

Our wrong guess was that the scheduler wasted the collapsed link, as single traces suggested. Every trace showed some waste, and removing it changed nothing.

## Results

`steadycall sim scenarios/peak.yaml --seed N`. Each cell has the figure without this entry's changes, with the first table's (7cd0dae), and with both of the second table's too. The first two builds differ in nothing else.
The third also has later work on other parts, and lacks the 9 ms queue. These seeds tuned no parameter, but they prompted the last two changes. No run broke a promise.

| Seed | Worst 1% | With pauses | Weak mean | Picture changes | Speaker at the fallback | Underruns |
|---|---|---|---|---|---|---|
| 8201 | 3.90, 3.17, 3.49 | 4.62, 3.64, 3.98 | 1.06, 0.86, 0.93 | 13.9, 12.0, 11.6 | 19, 20, 15 | 4.6, 5.2, 4.7 |
| 8202 | 2.91, 2.51, 2.65 | 3.74, 3.09, 3.13 | 0.92, 0.78, 0.82 | 12.7, 11.1, 10.6 | 17, 19, 14 | 4.9, 5.6, 5.2 |
| 8203 | 3.12, 2.48, 2.38 | 3.69, 2.84, 2.75 | 0.87, 0.70, 0.73 | 14.4, 12.5, 12.1 | 15, 17, 14 | 4.8, 5.4, 5.0 |
| 8204 | 3.33, 3.05, 2.92 | 4.04, 3.55, 3.37 | 1.08, 0.89, 0.92 | 13.7, 11.8, 11.2 | 19, 20, 15 | 4.3, 4.9, 4.5 |
| 8205 | 3.15, 2.58, 2.90 | 3.95, 2.96, 3.35 | 0.97, 0.79, 0.84 | 13.4, 11.7, 11.2 | 17, 18, 14 | 4.8, 5.3, 5.0 |

The product is the second build with the higher fill. The speaker's priority meets that goal for about 5% more stall, and is worth adding. It is left out because two tests of one seed each failed with it:
`TestTilesThatANodesRateLimitPausesCauseARejoin`, by 48 ms, and `TestFallbackStreamSurvivesLossOnTwoLongLinks`. The latter has a limit of 1%, and averages 1.4% over 16 seeds with or without the change.

Weak quality stayed at 55 to 58, and 42 to 46 at p5. The fallback share rose by 3 points, and the paused share fell by 2.

Commit f49ebd3 on the new seeds 8211 to 8215 gave a worst 1% of 2.39, 2.59, 2.58, 2.61 and 2.80, with no broken promise. Its underruns were 4.6 to 5.5, so the higher fill did not restore that goal.

On `held-out.yaml`, seeds 8110 to 8113, the mean worst 1% was 6.5, 5.9 and 5.4. Between the first two builds, stall fell by 3 to 21% on eight kinds of weak link, and rose by 2% beside a screen share.

## Two figures that looked like faults

Good links reported underruns of 100% and an estimate error of 97%. Both cover only the windows in which demand exceeds the estimate. Among 240 good receivers there were 12 such windows,
each just after a lone member's first tile appeared. The report now gives that share as `limited`.

A `load` run of 55 s had a worst 1% of 5.2%, against about 3% in 300 s of `sim`. The same code in 55 s of `sim` gave 4.1 to 5.4% on seeds 7501 to 7505, and 4.9% on that run's own seed.
A short run weighs the first pictures, and a few unlucky collapses, five times as much.

| `peak.yaml --scale 0.25 --duration 150s`, on an idle machine of 8 cores | Worst 1%: `sim`, `load` | Weak mean: `sim`, `load` |
|---|---|---|
| Seed 8301 | 2.11, 2.03 | 0.63, 0.71 |
| Seed 8302 | 3.05, 3.27 | 0.92, 0.98 |

The weak mean is about a tenth higher in `load`. We did not look for the cause.

## A full-length run on real processes

`load scenarios/peak.yaml --seed 8302 --workers 2` at 2223541 ran on 12 vCPUs beside two test runs. The nodes shed load, and the generator lagged 49 ms at p99, just under its limit.
It had no violation, a worst-1% stall of 4.6%, and only 70% quality on good links, so it is not a valid headline.

On the same machine when idle, with default workers, that seed had a worst-1% stall of 3.16% (3.54% with pauses), audio loss of 1.72%, and qualities of 57% and 95%.
A core carried 690 participants, twice the figure of the alternating 55 s runs on another machine. No older version ran beside it, so the difference is not a gain.
