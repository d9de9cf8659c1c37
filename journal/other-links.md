> Commit a0b6490 has the code of this entry. [tail.md](tail.md) says what the product has of it.

# Smoothness on links other than the peak's

## Problem

The goal is a third of the stall of 7f5a4ee, for at most 8 points of quality, on every link. At 13dbbf9, 9 of 36 kinds of weak link met it.
We wrote `held-out-mixes.yaml` first, and tuned only on other scenarios: about 30 members for 90 s, with one difficulty each. Three of those used recorded traces, scaled by 1.1.

Figures are percentages from `sim`. Each row has one change, on the same seeds before and after. Noise in stall is about 0.03 for 24 seeds, and 0.3 for 4.

## What was kept

| Change | Link, seeds | Before, after |
|---|---|---|
| Raw feedback only for a sender that exceeds its limit (measured with none at all) | Uplink of 80 to 600 kbps, 4 | Stall 3.36, 0.88; quality 81, 90 |
| The same | TCP upload, 4 | Stall 5.69, 2.72; quality 63, 74 |
| The steering ignores a competing flow's queue | TCP upload, 4 | Quality 74, 83 |
| It claims its share from the burst rate | TCP upload, 4 | Quality 80, 88 |
| Raw loss makes an uplink unsteady, so that its tiles have the fallback stream | Policed uplink, 4 | Stall 0.80, 0.16 |
| The lowest camera layer stops under about 190 kbps | Uplink of 80 to 600 kbps, 4 | Stall 0.88, 0.34 |
| Each base frame of a fallback stream is requested in advance | The peak's links, 24 | Stall 1.02, 0.95 |
| The same | Round trips of 180 to 300 ms, 12 | Stall 7.89, 6.29 |
| A sender whose downlink is stalled repeats fallback keyframes | Two traces with outages, 6 | Stall of good receivers 0.97, 0.50 and 1.71, 0.79 |
| No repair of VP9's layers after a collapse | VP9, 10 | Stall of good receivers 0.27, 0.18 |
| Duplicates while the receiver's own uplink delays its feedback (an earlier form) | Recorded uplink, 12 | Stall 1.34, 0.77 |
| Receivers leave a screen layer as soon as the node stops it | Screen share, 10 | Stall of good receivers 0.85, 0.31 |
| A screen's lowest layer gets 40% of the slowest link, at least 75 kbps, for 4 s (was 55%, 100 kbps, 1 s) | Screen share, 14 | Stall 1.84, 1.25; paused 11, 7; quality 53, 52; good links 82, 80 |
| A deep queue gets longer to drain before it counts as another flow's | Queues of 550 and 850 ms, 12 to 14 | Stall 2.46, 2.29 and 3.04, 2.83; audio loss 1.81, 1.62 and 2.35, 2.12 |
| Probes raise the link's known rate beside a TCP flow that came first | TCP download, 3 | Quality 18, 41 |
| Beside that flow, frames are paced faster (measured at 1.6 times; we chose 2) | TCP download, 3 | Stall of shown frames 15.7, 8.8; quality 41, 50 |

Raw feedback was meant for a sender that ignores REMB, but every lasting queue triggered it. The browser's estimate then fell under 100 kbps, and video waited 3 s in its pacer.

In case 5.6 of `rfc8867.yaml`, the stall of shown frames fell from 20.3 to 0.8, and quality rose from 19 to 31.

Chromium 156 stopped its camera on an uplink of 130 kbps, and restarted it 0.5 s after the link recovered. With its downlink cut, it encoded about seven fallback keyframes a second.
Neither was tried in Firefox, and the gain of the requests in advance was not measured in any browser.

The repeated keyframes exposed a rewind in one of 100,000 fault schedules. A node that paused just after its takeover took the keyframes in its socket for fresh ones.
Its takeover now counts from the end of such a pause.

## What did not help

| Attempt | Result |
|---|---|
| Assume a queue of 600 ms until its limit is known | On 550 ms, stall 2.26, 2.18; on the peak's links 0.89, 0.97 |
| Raise the assumed limit during a collapse, not after it | On 550 ms 2.46, 2.26, but on 850 ms 3.04, 3.12. That led us to the real fault, the false competing flow. |
| A wider margin on fast links with deep queues | No change in stall, and a point of quality less |
| Drop audio that is predicted to be late | No gain, and audio loss 0.55, 0.83 when the assumed limit is too high |
| Resume video 0.5 s after a link was under the floor, not 3 s | Stall 1.61, 1.50 on a trace, but a link that stayed slow lost 6% of its audio |
| A screen before sharp cameras; longer or shorter waits of its frames; a delay for its top layer | No gain, or up to 0.17 more stall |
| Uplink pacing at 1.4 times the estimate; no 720p at the start; no keyframe request while draining | Each within the noise |
| Correct capture times when the round trip's estimate falls | They were up to 50 ms too early after a join, but stall did not change |
| Fewer NACKs and less feedback to steered senders | Their RTCP is 24 kbps, but quality did not change |
| Fewer probes beside a TCP flow | Stall 4.97, 5.60, probably because a train ends that flow's growth early |

## What remains

- After a collapse behind a deep queue, little but audio is sent. The stall is the drain time of what left in the round trip before, so only a lower rate shortens it.
- A TCP flow fills a queue of 300 ms whatever we send, and audio is then as late as video. Stall of decodable frames there rose from 4.2 to 4.8 over these changes and the shorter probes,
  while that of shown frames fell from 8.2 to 5.9. We did not try to overflow the queue on purpose, which would harm the user's other traffic.
- With churn, half or more of the stall is a newcomer's handshake, during which the others already show its tile. On good links that takes 200 to 270 ms, just over the threshold.
- A probe under a low REMB lowers a synthetic sender's own estimate. Forbidding that gave good links 3 points of quality beside a screen, but the node has no direct way to do so.
- Uplinks still have no cut trial. With 35 to 50% loss, senders flapped between one and two layers, and rarely fell to the floor.

## Audio

| Cause of the worst 1%'s loss in `peak.yaml` | 300 s, two seeds, at 13dbbf9 | 55 s, one seed, afterwards |
|---|---|---|
| Sent into a collapsing downlink | 0.84 | 0.98 |
| Late at the node or withheld; the longest cases were all collapses of the uplink | 0.29 | 0.63 |
| Random loss on the downlink | 0.15 | 0.43 |
| Failover | 0.10 | 0.17 |
| Random loss on the uplink | 0.04 | 0.15 |
| Joins | 0.01 | 0.26 |
| Speaker selection | 0.01 | 0 |

So the short run, and not the real processes, explains most of the higher figure in `load`. The attempts below ran on 16 seeds of rooms of ten, with round trips of 120 to 160 ms. None was kept.

| Attempt | Audio loss, from 1.74 | Price |
|---|---|---|
| A second RED copy on the uplink | 1.70; good receivers 0.16, 0.09 | Stall +0.08, and an encoded transform in the browser, which we therefore did not build |
| Two copies on the downlink from 600 kbps, not 2,000 | 1.67 | Quality -0.5 |
| Two copies whenever no repair would be in time | 1.63 | Stall +0.14 |
| A REMB of 130 kbps for the first second of a drain | 1.66 | Quality of good links -1.5 |
| Stop the camera during a drain | 1.70 | More keyframes |

## Results

Each cell has 7f5a4ee, 13dbbf9, and 7cd0dae with the changes of 20c106b, as means of seeds 901 and 902. The last includes other work on the downlink. No run broke a promise, and 16 of the 36 links meet the goal.
A trace has only about 13 members in both runs together. Synthetic clients of 7f5a4ee applied an offer about 35 ms sooner, which favours it on good links and with churn.

| Link | Stall | Audio loss | Quality |
|---|---|---|---|
| **`recorded-links.yaml`** | | | |
| good | 1.21, 0.84, 0.36 | 0.50, 0.44, 0.37 | 92.9, 91.6, 91.8 |
| hsdpa-01 | 3.61, 1.23, 0.87 | 1.09, 0.91, 0.78 | 52.7, 47.9, 49.3 |
| hsdpa-02 | 2.60, 1.10, 0.59 | 0.89, 0.80, 0.58 | 69.8, 65.9, 67.1 |
| hsdpa-03 | 2.63, 0.80, 0.76 | 1.11, 0.92, 0.94 | 65.4, 62.8, 62.8 |
| hsdpa-04 | 3.15, 1.22, 0.92 | 0.65, 0.86, 0.58 | 57.8, 55.8, 54.1 |
| hsdpa-05 | 3.55, 1.24, 0.72 | 0.41, 0.45, 0.31 | 51.1, 43.2, 42.8 |
| hsdpa-06 | 3.23, 1.36, 1.55 | 0.88, 0.51, 1.52 | 48.1, 39.6, 39.5 |
| hsdpa-07 | 3.18, 1.29, 0.67 | 0.72, 0.93, 0.59 | 49.7, 42.6, 43.9 |
| hsdpa-08 | 6.56, 3.15, 2.47 | 3.21, 2.14, 2.13 | 46.4, 40.2, 40.6 |
| hsdpa-09 | 3.71, 1.81, 1.46 | 0.83, 0.55, 0.63 | 55.6, 52.5, 53.1 |
| hsdpa-10 | 4.62, 1.90, 1.65 | 1.21, 1.15, 0.75 | 50.5, 42.7, 43.3 |
| hsdpa-11 | 3.02, 1.17, 1.19 | 0.98, 0.80, 1.18 | 57.3, 53.8, 54.2 |
| hsdpa-12 | 4.48, 1.91, 1.01 | 1.56, 1.05, 0.87 | 51.9, 45.1, 47.1 |
| **`held-out.yaml`** | | | |
| good | 0.50, 0.49, 0.42 | 0.12, 0.14, 0.13 | 91.6, 90.5, 90.4 |
| churn | 5.41, 2.68, 2.33 | 0.92, 0.99, 0.87 | 59.7, 51.3, 51.4 |
| long-queue | 4.31, 1.81, 1.72 | 2.36, 1.43, 1.45 | 70.0, 65.3, 65.1 |
| medium-queue | 5.37, 2.29, 1.86 | 2.24, 1.90, 1.96 | 56.7, 49.3, 49.6 |
| quick-speakers | 4.27, 1.66, 1.45 | 1.22, 1.18, 1.08 | 56.2, 49.9, 49.1 |
| screen-share | 5.20, 2.62, 1.78 | 0.95, 0.87, 0.80 | 55.5, 48.8, 47.8 |
| short-queue | 2.13, 0.12, 0.09 | 0.13, 0.11, 0.09 | 66.1, 61.7, 61.8 |
| speaker-view | 3.49, 1.20, 0.96 | 0.78, 0.70, 0.62 | 60.0, 53.2, 52.7 |
| thin-uplink | 1.20, 0.31, 0.27 | 0.21, 0.19, 0.19 | 81.0, 76.3, 76.7 |
| vp9 | 2.92, 1.26, 0.99 | 0.68, 0.68, 0.59 | 68.0, 59.9, 60.0 |
| **`held-out-mixes.yaml`** | | | |
| good | 0.37, 0.53, 0.34 | 0.09, 0.10, 0.15 | 91.3, 89.9, 89.0 |
| queue-200 | 1.83, 0.21, 0.17 | 0.18, 0.18, 0.20 | 63.3, 59.5, 59.4 |
| queue-650 | 3.68, 1.52, 1.20 | 1.66, 1.18, 1.02 | 62.0, 57.0, 56.8 |
| quick-speakers-vp9 | 3.00, 1.48, 1.30 | 0.82, 0.87, 0.85 | 60.4, 52.8, 52.1 |
| screen-churn | 5.14, 2.69, 2.16 | 1.21, 0.94, 0.86 | 59.4, 54.3, 52.8 |
| screen-vp9 | 3.97, 2.22, 1.64 | 1.08, 0.91, 0.82 | 59.8, 55.2, 53.4 |
| speaker-view-churn | 3.95, 1.79, 1.58 | 1.10, 0.98, 0.96 | 60.3, 54.7, 53.7 |
| thin-uplink-screen | 1.05, 0.55, 0.36 | 0.15, 0.18, 0.12 | 79.0, 75.0, 75.0 |
| **`difficult-links.yaml`** | | | |
| competing-tcp | 7.01, 4.54, 5.03 | 3.14, 3.88, 4.75 | 54.9, 54.4, 59.0 |
| deep-buffer | 4.57, 2.34, 2.16 | 3.13, 2.02, 1.92 | 69.1, 62.4, 63.5 |
| high-jitter | 5.14, 1.96, 1.92 | 2.40, 1.36, 1.36 | 65.5, 57.8, 57.5 |
| long-loss-bursts | 6.31, 1.45, 1.16 | 1.57, 1.23, 1.12 | 54.7, 50.5, 51.3 |
| policer | 2.92, 0.14, 0.13 | 0.02, 0.05, 0.06 | 72.7, 65.0, 66.7 |
| reordering | 2.46, 0.48, 0.44 | 0.43, 0.32, 0.31 | 65.3, 59.0, 58.3 |
| shallow-buffer | 2.12, 0.30, 0.27 | 0.46, 0.30, 0.29 | 68.5, 61.5, 62.7 |
| swinging-policer | 10.40, 0.49, 0.58 | 0.27, 0.20, 0.25 | 50.5, 48.4, 48.2 |
