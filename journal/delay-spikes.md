> Commit a0b6490 has the code of this entry. That code is not in the product.

# Delay spikes, fades and collapsing uplinks

Figures are percentages from `sim`, unless `load` is named. The code changed between tables, so compare only the figures of one row.

## A delay that our packets do not cause

On 400 machines, the only tile of a room stayed paused on links that were good. We guessed that a pause of the client's machine lowered the estimate, and that was wrong.
In `load`, stopping the generator for 30 ms to 2 s, in three patterns, left owed tiles paused for at most 0.06% of the time. Links that held all packets for that long, or lost 70% of them, were as harmless.

A delay that **rises** reproduced it. Once the delay exceeds the gap between two packets, each packet seems to have waited behind its predecessor. The sample is then the send rate, divided by
the delay's growth. So each cut lowered the send rate, which lowered the next sample, and the estimate reached its floor in half a second. Samples under the floor then allowed only audio.
Cross traffic in a machine's network gives such a delay. We did not measure the 400 machines' delay, so this is the only cause that we could reproduce, and not a proven one.

Packets leave a queue of their own at gaps that follow their sizes. Behind any other delay they keep the gaps with which they were sent. The estimator fits both models to the last 20 gaps.
If the second fits twice as well, the capacity stays at 420 kbps or more, the queue counts as shared, and trains go on. The cuts above that stay, because the other traffic may be calls that yield too.
On swinging, reordering, jittery and recorded links, the test never fired in 4 participant-hours.

Each row has rooms of three with one 180p camera, on links of 8 or 20 Mbps, for seeds 1 to 3. The link key `spikes` describes the delays.

| Spikes | Downlink: stall before, after | Uplink: quality before, after |
|---|---|---|
| 200 ms, rising over 500 ms, about every second | 36.5, 0.2 | 56, 99 |
| The same at 2 Mbps with 5% loss and 10 ms of jitter | 30.6, 1.0 | 54, 90 |
| 200 ms for 1 to 5 s | 9.3, 0.5 | 85, 98 |
| 150 ms and 25% loss for 1 to 3 s | 8.0, 0.7 | 83, 96 |
| 1 s for 1 to 3 s, which makes 10.7% of the audio late | 16.6, 12.2 | 77, 85 |
| 70% loss for 0.3 to 2 s | 3.8, 3.5 | 83, 83 |

In `load`, on the new seed 9401, ten such rooms of four had the first row's spikes in both directions. Stall fell from 34.1 to 1.0 on good links, and from 40.5 to 6.3 on the peak's weak ones.

| Variant, on the first row | Result |
|---|---|
| The verdict alone, with no memory | Stall 13.1, since the tile was paused before each verdict. A memory of 15 s gave 0.3. |
| A minimum of 300 or 450 kbps | Quality 95 and 98; on the second row 73 and 90 |
| Not kept: audio only after 500 ms at the floor | Stall 0.30, 0.03. A link of 90 kbps then had a second ICE restart. |
| Not kept: start an uplink's layer during a queue if the estimate is twice its rate | No change |

Three cameras at 360p still get only about 50% quality on the first row, because each spike cuts the estimate to the minimum.

## A downlink that returns from under the floor

Traces of single events showed three waits. The limiter had no room for a train for up to 2 s, the link's own queue counted as shared, and the first tile waited up to 1 s for a keyframe.
The link here plays only the parts of the recorded traces around a rate under 250 kbps. Each row adds to the one above, on 8 seeds, with a noise of about 0.15.

| Change | Stall | Quality |
|---|---|---|
| Before | 6.23 | 26.8 |
| The fastest window of a draining queue raises the capacity | 5.56 | 28.3 |
| A slow link's queue needs evidence to count as shared | 5.45 | 28.6 |
| A stopped fallback stream requests its keyframe as a recovery | 5.17 | 28.8 |
| The first tile replays the cached chain | 4.79 | 28.7 |

Guessing 300 kbps once the queue had gone gave 5.82 in place of the second row. The evidence in the third row was first the spacing test, which cost 20 points of quality beside a TCP upload when
it applied at every rate. Now packets must arrive faster than the capacity. That also took the stall beside a TCP flow at 900 kbps from 1.63 to 0.88.

## An uplink that collapses behind a deep queue

The sender kept two thirds of the collapsed link busy, so 500 ms of queue took 1.5 s to drain. These are means over queues of 300, 600 and 900 ms, on 24 seeds. About 0.19 of the stall is the start of the call.

| Change | Stall | Audio loss | Quality |
|---|---|---|---|
| Before | 0.71 | 0.88 | 76.3 |
| The lowest layer stops with the upper ones under 500 kbps, and NACKs repeat after half the queue's delay | 0.60 | 0.69 | 76.3 |
| The first slow packet lowers the REMB, on an uplink that has been short before | 0.54 | 0.59 | 76.2 |

On 12 of those seeds, the stop alone gained 0.06 of stall and 0.15 of audio, and the NACK interval alone 0.01 and 0.07.
In one run of 30 s, Chromium stopped its camera at a fall from 1,500 to 320 kbps, restarted it within a second, and never froze at the receiver. Firefox was not tried.

## Screens

Fallback streams are served first, so their upper frames, and later their parity, starved a screen. On steady links of about 400 kbps, stall was 2.1. It fell to 0.7 when upper frames yielded to waiting
base frames, rose to 1.5 with parity, and fell to 0.9 when parity yielded to a waiting screen. Reserving 40 kbps for the screen gave 0.6, but paused 48% of the tile time, not 19%.
On swinging links the parity change made no difference.

## The margin

The risk margin now rises with the capacity from 600 to 1,800 kbps, since a slow link cannot fall far. In rooms of 16, on 12 seeds, quality rose from 49.8 to 50.7, the paused share fell from 13.0 to 11.1,
and stall went from 2.74 to 2.78.

## What did not help

After a collapse behind a deep queue, the stall is the drain time of one round trip's bytes. Nothing after that round trip shortened it by more than the noise, which is about 0.1 of 2.5.

| Attempt | Result |
|---|---|
| Replace a fallback stream's backlog by a keyframe that arrives as the queue drains | Stall 2.82, 2.81 to 2.84 |
| Raise the assumed queue limit during a collapse; learn it from fewer losses; no trains behind a queue | Each within 0.04 |
| A margin that widens on fast links, by up to 0.24 for each doubling | Stall 2.54, 2.49; quality -0.8 |
| No fill at all | Stall 2.54, 2.45; underruns 9, 45 |
| Trains every 250 or 400 ms on a link far under its peak | Quality +0.2 at most |
| With 45 ms of jitter: deadlines that allow for it; a rate bound that allows for less of it | Stall 1.76, 1.82 and 1.70 |
| Request uplink duplicates earlier while the sender's downlink drains | Stall 4.87, 5.08 |
| Senders start at 600 or 400 kbps, not 1,000 | With churn, stall 3.05, 3.02 and 2.96; good links lost up to 0.8 of quality |

## Results

Each pair has 7f5a4ee and 3272ae8, on the new seeds 9301 and 9302. The latter also has parity and a faster join. No run broke a promise, and 23 of the 36 weak links have a third of their stall
for at most 8 points of quality. Several links are within the noise of that line. On `held-out-mixes.yaml`, which tuned nothing, b12ecf3 had a stall of 1.14 and a quality of 55.8.

| Scenario | Goal met | Stall | Quality | Stall of the links that miss |
|---|---|---|---|---|
| `recorded-links.yaml` | 10 of 12 | 3.73, 1.05 | 54.9, 50.3 | hsdpa-08 7.33, 3.00; hsdpa-11 3.49, 1.20 |
| `held-out.yaml` | 6 of 9 | 3.56, 1.14 | 64.7, 58.4 | churn 5.63, 2.39; long-queue 3.57, 1.68; vp9 3.10, 1.03 (quality -8.16) |
| `held-out-mixes.yaml` | 2 of 7 | 2.99, 1.04 | 61.9, 56.3 | queue-650 3.37, 1.13; quick-speakers-vp9 2.42, 1.06 (quality -8.64); screen-churn 5.35, 2.03; speaker-view-churn 2.99, 1.33; thin-uplink-screen 1.24, 0.52 |
| `difficult-links.yaml` | 5 of 8 | 4.93, 1.18 | 62.5, 58.9 | competing-tcp 4.98, 2.81; deep-buffer 4.83, 2.33; high-jitter 5.74, 2.21 |

A quarter of `peak.yaml` for 150 s went from b12ecf3's worst 1% of 3.13 to 2.45, and from a weak quality of 57.2 to 57.7. On seed 9301, the weak receivers of `spread-all-hands.yaml` had a stall
of 0.87 and a quality of 45.9, which misses both goals.

## What remains

- After 5 s without a downlink, a sender's media stops although its uplink works. Its ICE agent probably moves to the standby's pair. Sooner than that, a rejoin may replace its session.
- After a rise of the rate, video takes 3 s to fill the link, which costs about 4 points of quality. The estimate takes 1 s of that, and keyframes most of the rest. An all-hands has half as many keyframes.
- With churn, two fifths of the stall is a newcomer's handshake.
- At 3272ae8, both runs of `held-out-mixes.yaml` had a screen without a keyframe for 3 s after the crash, and ten receivers in all rejoined for it. At dc219b6 their longest video gaps were 0.59 and 0.79 s.
  Such gaps still occurred in 2 of 80 crashes of a node with about 15 presenters, on that scenario's links. Two requests for the screen yielded no keyframe, a retry for the camera used the third,
  and the fourth had to wait until the track had stalled for 1.5 s. In one run the paused tiles then missed that keyframe. They now resume before it is offered, which took the gap from 3.35 to 2.42 s.
  The other run still has 3.08 s, because its fourth request left only after 2.67 s.
