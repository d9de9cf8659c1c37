# Keyframes: surviving the wait for a lower layer

## Problem

When a link collapses, a tile must move to a lower layer, and that needs a keyframe. One request keys every layer of the sender
and costs all of its receivers, so requests must also be rare.

## Options

Two seeds of 106 participants, half on weak downlinks, with lossy but fast uplinks. Percentages.

| Variant | Weak stall | Good stall | Worst 1% | Keyframes a sender minute |
|---|---|---|---|---|
| Frame skipping and the cached chain (chosen) | 4.35 | 0.27 | 9.7 | 16 |
| Without frame skipping: the old layer stops at once | 4.29 | 0.27 | 9.3 | 16 |
| Without the cached chain | 4.62 | 0.67 | 11.3 | 19 |
| With a scheduled keyframe every 1.5 s as well | 5.49 | 0.27 | 18.4 | 41 |
| The same, replaying chains of up to 200 ms | 5.48 | 0.29 | 14.0 | 41 |

- **The cached chain** is the clear gain, and mostly on good links: when a weak sender's upper layer stops or blocks, its
  receivers switch at once and the struggling uplink is not asked for a keyframe. On a collapsed downlink the chain is usually
  larger than a new keyframe. Replaying chains of 250 ms instead of 120 ms raised weak stall from 5.15 to 6.05.
- **Frame skipping,** sending only the old layer's base frames until the keyframe comes, gains nothing on these links. After a real
  collapse those frames do not fit either. It stays, because it is what keeps the picture when a tile shrinks or the speaker changes.
- **Scheduled keyframes** were the worst. We expected short chains to pay for them. But Chromium keys all layers together, and
  each keyframe is 200 ms of a weak link's time.
- A keyframe budget of one in 0.6 s instead of 1.3 s changed nothing (3.86 against 3.96), so the budget is not what stalls tiles.

## Lip sync

Browsers synchronize fixed pairs of slots, and there are three audio slots. An audio slot for every tile would need no moves, but
39 m-lines would slow the offer that is applied at takeover; this was not measured. We move the speaker's tile at a shared keyframe
instead. On `peak.yaml`, 88% of speakers' frames are in a paired slot, with an offset of 5 ms.

## A large audience

The borrowed budget was two intervals, which is 4.4 s for a large audience, and a takeover renewed it. With 30 receivers that ask every 200 ms, the field test reached 48.1 keyframes a minute against its limit of 48. The credit is now 2.6 s for every source.

## The tail of the video gap at a takeover

The median gap was about 430 ms, but single receivers took 2 to 5 s, and on lossy links about one in 1,000 broke the 3 s limit. The test
was `peak.yaml`'s links and room sizes in 12 rooms, with a node killed every 10 s: about 2,900 affected receivers over 10 seeds.

The guess was a lost PLI against the limit of three requests. Timelines of the worst receivers showed that only near 1.1 s. The long gaps had two other causes.

- The sender's own estimate fell to about 130 kbps and its pacer held 2 s of video. The new owner had measured its own clock offset for
  the transport feedback, and the sender read the step as a queue. Both owners now round the offset to whole periods of the absolute send time.
- The new owner started from a deliberately low estimate and paused tiles, which then missed the keyframes that every sender was sending,
  and needed the resume margin to come back. It now starts from the last estimate, and for 2.5 s admits any tiles that fit 60% of it at
  their lowest frame rate.

| Variant | p99 | Maximum | Gaps over 1.2 s | Violations | Mean stall |
|---|---|---|---|---|---|
| Before the clock fix (an earlier commit) | 1,239 ms | 5,611 ms | 37 | 1 | 3.62% |
| With it, at that commit | 1,197 ms | 3,877 ms | 27 | 1 | 3.35% |
| With it, at the commit of the rows below | 1,257 ms | 4,492 ms | 33 | 3 | 3.36% |
| And the unreduced estimate | 1,242 ms | 1,943 ms | 36 | 0 | 3.45% |
| And, instead, the wider admission | 1,190 ms | 2,447 ms | 26 | 0 | 3.43% |
| Both (chosen) | 1,138 ms | 1,359 ms | 11 | 0 | 3.51% |
| Both, admitting up to 68% | 1,298 ms | 2,005 ms | 38 | 0 | 3.57% |
| Ten new seeds, neither | 1,133 ms | 2,825 ms | 20 | 0 | 3.20% |
| Ten new seeds, both | 1,101 ms | 1,981 ms | 11 | 0 | 3.28% |

One slow sender delays a whole room, so the counts are noisy; the maximum is the clear gain. Probing 200 ms after the takeover instead of
500 ms made the tail worse (p99 1,467 ms). With `keyframe-storm.yaml`'s rooms the maximum fell from 3,588 to 1,860 ms and the p99 stayed at
1.2 s. Most of what remains there is a link that collapses within a second of the fault.

### A second attempt

Thirty seeds of 8 rooms with a failure every 6 s: 6,400 receivers after a kill and 5,800 after a pause. Each row adds to the last kept one. The p99 varies by about 80 ms between equal builds.

| Change | Kill: p50 / p99 | Pause: p50 / p99 | Mean stall |
|---|---|---|---|
| Start | 443 / 1,249 | 624 / 1,706 | 6.75% |
| The speaker's head start 20 ms, not 100 (kept) | 447 / 1,124 | 624 / 1,617 | 5.82% |
| A steered sender encodes only its lowest layers until the keyframe has come (kept) | 411 / 1,100 | 592 / 1,402 | 5.62% |
| And a minimal REMB | 402 / 1,147 | 598 / 1,360 | 5.61% |
| No upper temporal layers on a lossy downlink for 1 s | 407 / 1,095 | 587 / 1,411 | 5.64% |
| Duplicates of every lowest-layer keyframe | 405 / 1,173 | 594 / 1,468 | 5.60% |
| The kept rows, at a later commit | 406 / 1,082 | 583 / 1,367 | 5.50% |
| Requests right behind the nomination (kept) | 319 / 1,041 | 506 / 1,322 | 4.90% |

The head start mattered for stall because it pushed the gap of good links over 200 ms. The second change came from timelines: an uplink that collapses during the gap has
a full queue from the new owner's first packet, so the estimator has no baseline and needs 700 ms to notice, while three quarters of the keyframe are dropped.
About half of the gaps that remain over 1.2 s have a link that halves or is under 300 kbps within them.

Two defects came from the fault search. A receiver report makes a sender stop naming its SSRC, so the first now waits 1 s, until the binding is replicated or the owner replaced.
And an owner that received nothing went on sending cached video for up to 700 ms, which delayed the clients' watchdogs; it now stops after 150 ms.

### Screen shares

A screen's keyframe is 15 to 45 KB, or up to a second of a weak link on each leg. In rooms of 12 with one screen and half the links weak, the video gap after a kill has a p99 of 2.3 s, and 13% exceed 1.2 s (40 seeds).
Timelines showed tiles paused in mid-keyframe by a dip of the estimate, and senders whose pacer held 1 to 2 s of keyframes and retransmissions. Two attempts failed:

- Holding a starting screen until one picture is delivered (commit 4d1bcbf, removed): p99 2.9 s against 2.3 s, and weak stall 11.9 against 11.6%, over 15 seeds.
- No NACKs for a screen behind 150 ms of uplink queue: the same gaps, and stall 11.0 against 11.7%, too little to tell from noise.

### A third attempt, from packet traces

Seventy-two seeds of 16 to 20 members in rooms of 2 to 16, with a failure every 6 s: 7,500 receivers after a kill and 7,400 after a pause. This time we
traced the node's packets for each of the worst gaps. Of those over 1.2 s:

| Cause | Why nothing repaired it |
|---|---|
| A keyframe's packets were lost with their report, or before the first report | Feedback starts at the first packet that arrives, and a receiver cannot NACK the start of a stream. The node took silence for delivery |
| The same on the uplink | The node saw the middle of a keyframe, had no gap to NACK, and spent a second request |
| A keyframe starved at the node | Priority from waiting was capped at 120 ms, so under a backlog the smallest frame always won. A keyframe's last packet waited 900 ms behind delta frames |
| The request was lost, twice | 350 ms for each loss |
| The link had collapsed during the gap | 80 KB left at the inherited estimate before the first feedback. Which keyframes survived was chance |

| Variant | Kill: p99, over 1.2 s | Pause: p99, over 1.2 s | Rejoins |
|---|---|---|---|
| Start | 1,024 ms, 0.41% | 1,235 ms, 1.35% | 6 |
| Both repairs, the limit for each sender, and an early retry (A) | 1,025 ms, 0.41% | 1,238 ms, 1.30% | 5 |
| A without resending unreported packets | 1,137 ms, 0.86% | 1,240 ms, 1.27% | 49 |
| A without the NACK before the first packet | 1,050 ms, 0.57% | 1,234 ms, 1.20% | 45 |
| A without the early retry (B) | 989 ms, 0.26% | 1,167 ms, 0.69% | 13 |
| B with first keyframes first, in tile order, and the exception below | 906 ms, 0.01% | 1,126 ms, 0.65% | 5 |
| The code as kept, with the changes of allocation.md | 938 ms, 0.08% | 1,124 ms, 0.45% | 6 |
| And half the pacing rate until the first feedback | 934 ms, 0.04% | 1,087 ms, 0.37% | 4 |

The early retry repeated a request as soon as a delta frame showed it lost, after about 200 ms instead of 350. It was the obvious gain and it lost: senders with
three requests rose from 17 to 165, probably because a slow answer looks the same and the sender then discards the repeat. Half the pacing rate raised
the weak links' stall from 7.4 to 8.0% for a gain within the noise. Resending every unreported base frame, and not only behind a queue, raised it from 8.1 to 8.5%.

What remains over 1.2 s is mostly a downlink that falls to a half or less during the gap, in a room of ten or more.

### Screen shares again

Rooms of six with one screen and half the links weak, 72 seeds, 4,400 receivers for each fault. The traces showed three causes that the first attempts had missed.

- The paused owner woke after 1.5 s and sent its stale video and audio. The new owner measured that as a collapse, to 140 kbps on a 350 kbps link, and paused the screen.
- A change of scene entered the layer's measured bitrate, doubled it, and paused the tile in mid-keyframe.
- A keyframe of 15 to 45 KB simply does not cross 300 kbps twice in time. Its size follows the encoder's bitrate, which the node can cap, and the cap's message arrives with the request.

| Variant | Kill: p99, over 1.2 s | Pause: p99, over 1.2 s | Rejoins | Weak stall |
|---|---|---|---|---|
| With the changes above only | 2,049 ms, 8.2% | 2,640 ms, 14.5% | 80 | 11.8% |
| All of the following, and a new keyframe replaces a larger backlog (kept) | 1,572 ms, 3.8% | 1,708 ms, 5.2% | 9 | 5.5% |
| Without the cap around a keyframe | 1,857 ms, 6.7% | 2,244 ms, 13.2% | 49 | 7.7% |
| Without the cap for a slow receiver | 1,653 ms, 4.3% | 1,816 ms, 5.3% | 15 | 6.2% |
| Without the silence of a woken owner | 1,898 ms, 4.0% | 1,974 ms, 5.8% | 30 | 6.0% |
| Without the bound on a frame's cost | 1,791 ms, 4.7% | 1,705 ms, 5.6% | 9 | 6.1% |

Delaying the request by a tick, so that the cap surely arrives first, was worse (p99 after a kill 1,887 against 1,572 ms). The price of the caps is
about 2 points of quality in these rooms, on good links too.

### Senders with a second of video in their pacer

These had no queue in the link. They had joined on about 300 kbps, where even the lowest REMB drains the first queue only slowly, so the node gave up steering after 2 s.
On true feedback the sender's estimate fell to 170 kbps, of which audio took 130, and stayed there after the link had returned to 1.6 Mbps. A slow uplink now has 6 s.
In 200 scenarios with queues of up to 800 ms, time with a sender's estimate under 270 kbps fell from 0.44 to 0.04%.

Not built: flushing a sender's pacer by turning its lowest layer off and on. It is a keyframe request that no metric counts, and losing the second message would end the video.

### Tiles that the node keeps paused

Promise 3 counts the tiles that the true link could carry. Two random scenarios put a node at its egress limit, with 150 to 450 kbps a receiver, so that owed tiles stayed paused on 20 Mbps links
and never resumed, even after faults that moved nothing. Such tiles now get snapshots. In 20 scenarios with an egress limit, one snapshot after a takeover left 33 violations, and regular ones under the
limit left 1: a keyframe that took 0.9 s of a 150 kbps share, after a 2.2 s wait for the budget. **A snapshot ends a tile's video gap as the metric defines it, although the tile does not play.**
On unlimited nodes the p99 gaps did not move (957 and 1,158 ms, then 959 and 1,143), and weak stall rose from 7.9 to 8.2% with a failure every 6 s.

On new seeds, against the start: p99 959 against 1,037 ms after a kill and 1,143 against 1,319 ms after a pause; with screens 1,838 against 2,375 ms and 1,833 against 2,391 ms. Some of the longest remaining screen gaps are
a sender whose own estimate has fallen under 200 kbps on a fast link without any raw feedback. We did not find why.

## The limit of three requests

Four or more requests had three sources: separate budgets for a camera and a screen (7% of senders in rooms with a screen share), the exception below, and a previous owner that was still running.

- One limiter for each sender now counts every request. Where camera and screen are due together, one FIR names both. **The metric counts that once**, where it counted two PLIs, although it
  causes the same two keyframes. With two PLIs a presenter would have had one retry for both sources. Chromium and Firefox answer it (`presenter.test.js`).
- A previous owner that is cut off from its peers cannot report its last requests. So the new one keeps one of its three in reserve, and a stalling node keeps to one. The price is that no layer is
  upgraded for 3 s after a takeover: 4.7 points of weak quality with a failure every 6 s.
- With `isolate-peers`, `throttle`, `drain` and `isolate-clients-outbound` every 6 s, 21 of 12,200 senders still got four or five (before: 13 of 4,100). Typically the old owner asks just before the takeover,
  the sender discards the new owner's request as a repeat, and a second or third is needed for a first picture.

A bound that held in every case would leave a new owner two requests and no exception. With no exception, all three were lost for about one lossy sender in 2,500, and its whole room waited over 3 s and rejoined.

## Where the limit gave way to the promise

Three requests in 3 s is a goal; video within 3 s is a promise. With a takeover every 7 s on lossy links, a sender's three requests
sometimes all failed, and the fourth came at 3.1 s. A source with no decodable frame for 1.5 s is now asked every 900 ms, and a tile that has waited long
accepts a longer cached chain. Together with counting untracked bytes (estimator.md), 11 violations in 16 seeds became 0 in 20.
