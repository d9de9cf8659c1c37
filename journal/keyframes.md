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

## Where the limit gave way to the promise

Three requests in 3 s is a goal; video within 3 s is a promise. With a takeover every 7 s on lossy links, a sender's three requests
sometimes all failed, and the fourth came at 3.1 s. A source with no decodable layer is now asked every 900 ms, and a tile that has waited long
accepts a longer cached chain. Together with counting untracked bytes (estimator.md), 11 violations in 16 seeds became 0 in 20.
