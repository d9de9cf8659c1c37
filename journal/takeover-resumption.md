# Media after a takeover, and what is left of the peak's worst 1%

## Problem

`peak.yaml` missed four goals: the video gap after a crash (913 to 947 ms at p99, goal 600), and the worst 1% of stall (2.0%, goal 1), of shown stall (2.4%, goal 1.5) and of audio loss (1.8%, goal 1).

Figures are from `sim`, on copies of the peak's links, and from seeds that also tuned the changes, unless they are under [Results](#results).

| Mix | Content |
|---|---|
| Crash | One room of the peak's sizes for 50 s, with seven crashes. 100 seeds give 4,634 video gaps, and 200 give 8,533 |
| Big | One room of 12, 18 or 30 for 120 s, 40% weak, 24 seeds |
| Distant | One room of 22 for 200 s, half weak, with round trips of 130 to 160 ms and 4 to 8% loss, 8 seeds |
| Peak | Eight runs of 19 rooms for 240 s, with the peak's crashes |

Except in Crash, good receivers showed no tiles, to save CPU. That also unloads the weak uplinks, so these figures are lower than the headline's.

## Causes

The nine worst of Peak's 270 weak receivers, at d93dedd9, in percent:

| Cause | Stall | Audio loss |
|---|---|---|
| A collapse of the downlink: media that was sent | 1.00 | 0.62 |
| The same, media that was withheld | 0.41 | 0.02 |
| Failover | 0.12 | 0.30 |
| Paused although owed | 0.06 | |
| Random loss on the downlink | 0.03 | 0.22 |
| Late at the node, the uplink, a tile's start | 0.08 | 0.19 |

All but one had a round trip of 120 ms or more. Those of the stall were in rooms of 12 to 30.

`sim` shows no regression since ed375955. On Big, the mean stall was 1.09 then and 1.10 at d93dedd9, and that of the worst tenth 2.21 and 2.14. The rise from 1.9 to 2.0 in `load` was not traced.

## The takeover

| Change, each added to the rows above | Video gap p50 / p99, ms | Over 600 ms | Weak receivers' audio loss by failover |
|---|---|---|---|
| None | 476 / 990 | 25.9% | 2.48% |
| 1, 2 and 3 | 267 / 641 | 1.4% | 1.18% |
| 4 and 5, with 3 sent at the connection | 260 / 669 | 1.3% | 1.09% |
| 6 and 7 | 263 / 632 | 1.2% | 1.10% |
| 8, with the ramp of 1 starting at the keyframe's delivery | 259 / 633 | 1.3% | 1.09% |
| 9 and 10 | 265 / 596 | 1.0% | 1.08% |
| On 200 seeds: none, and the product | 478 / 927, 254 / 594 | 26.1%, 1.0% | 2.47%, 1.01% |

The changes were not measured singly, and the share over 600 ms has a noise of about 0.2 points. Changes 4 to 10 each removed a traced case.

1. **The first picture has no playout delay.** The client's buffers are empty, and it waited up to 350 ms before it showed a picture that it had. The delay now grows by 0.4 s a second, so the picture plays slowly and does not stop again. Meanwhile it can be ahead of the voice.
2. **No wait for an owner that has exited.** Every saturated link held its video for 150 ms, in case a cut-off owner still sent.
3. **Audio waits for the receiver's connection.** A near speaker reaches the new owner 140 ms before a distant receiver does. Those frames were discarded, and are still in time.
4. Until the first feedback, fallback frames build only 18 ms of queue. Without 2's wait they had raised the audio gap's p99 from 347 to 453 ms. It is now as before: 409 and 399 ms on 200 seeds.
5. The tail of a keyframe that the previous owner had requested counted as an arriving keyframe, and delayed the retry by 1 s.
6. No fill before the first feedback.
7. A fall of the estimate by 30% is replicated at once.
8. A keyframe that was captured after the sender's switch is never refused as overtaken. A repaired one had been, for 700 ms.
9. A lost first keyframe is resent ahead of the other tiles. Its growing backlog had ranked it last for up to 1.7 s.
10. An unsent first keyframe yields to a second one.

In Chromium, behind 700 kbps with 140 ms and 3% loss, the first new picture came after 571, 533, 418 and 597 ms at d93dedd9, and after 489, 266, 267 and 596 ms with 1 to 8. These runs alternated on a very busy machine. No tile rewound.

| Not kept | Over 600 ms, from 1.0% | Remark |
|---|---|---|
| The first keyframes' duplicates ignore the queue | 1.35% | They built 200 ms of queue. This was in the product from 755a3846 until change 9 |
| They wait for a short queue, and a reported loss promotes them | 1.2% | |
| Change 4 for 500 ms | | A collapsed link then got no video for 300 ms |

Of the gaps that are still over 600 ms, over half are in a collapse of the receiver's link within a second of the crash, and a third on links under 700 kbps. So the p99 is at the goal, with no margin.
Video could leave before the nomination is acknowledged, which would save up to a round trip. A browser discards what precedes its new offer, so that was not built.

## Paused although owed

With 16 tiles and heavy loss, the margin for resuming a tile exceeded the [stall budget](stall-budget.md)'s 680 kbps. Tiles then stayed paused on a link of several Mbps. They now need no margin while only that budget bounds the estimate.
On Distant, that cause fell from 0.08 to under 0.01, the mean stall from 1.96 to 1.88, and that of the worst tenth from 2.64 to 2.45. Quality stayed at 44.0.

## Limits

**Stall.** Collapses alone cost the worst receivers 1.4, which is over the goal. On Big, a fall to under 450 kbps stalls every tile for 290 ms from 1.1 to 1.8 Mbps, and for 400 ms from over 2.9 Mbps.
In one trace at 158 ms, the queue was full 60 ms after the fall, and the node learned of it after 290 ms, one report having been lost. No choice of the node changes what it sends until then, and the link then needs 300 ms for its queue.
Only a lower rate before the fall removes that, at about 33 points of a receiver's quality for each point of its stall.

**Shown stall** adds about 0.3 s for each crash, as the client discards the pictures in its buffer with the old SSRCs.

**Audio.** Two thirds of a collapse's loss is captured within 200 ms of the fall, before the node can know. A frame from a weak sender is late behind a full queue even if it is not dropped.
What is left of the failover's share is mostly the frames that went to the dead node. The new owner could request them, but cannot tell them from replays.
A RED copy of the second frame before, while there is time, took the downlink's random loss from 0.15 to 0.12 and the whole from 1.04 to 1.00, for round trips over 110 ms. It needs a longer jitter buffer, was not tried in a browser, and was not kept.

## Results

These seeds tuned nothing, and no run broke a promise. Each cell has d93dedd9, and then fc9fe084, which also has other work of the same time.

| | `sim scenarios/peak.yaml --duration 240s --seed 7411` | `load scenarios/peak.yaml --duration 110s --seed 7421`, three alternating runs |
|---|---|---|
| Video gap, p50 | 478, 256 ms | 487 to 518; 255 to 302 ms |
| Video gap, p99 | 921, 627 ms | 962, 907, 983; 640, 942, 639 ms |
| Audio gap, p99 | 330, 356 ms | 397, 406, 363; 387, 506, 375 ms |
| Worst-1% stall | 1.96, 1.84 | 2.82, 2.43, 2.40; 2.45, 2.51, 2.18 |
| By shown frames | 2.36, 2.27 | 3.35, 2.78, 2.94; 2.84, 3.00, 2.64 |
| Worst-1% audio loss | 1.83, 1.78 | 2.35, 1.84, 1.79; 1.69, 1.85, 1.82 |
| Weak links: audio loss | 0.54, 0.49 | 0.73, 0.55, 0.53; 0.51, 0.52, 0.49 |
| Weak links: quality; time at 90p | 54.6, 54.7; 44.8, 45.0 | 53.8 to 56.8, 56.6 to 56.9; 44.5 to 46.8, 44.5 to 44.8 |
| Participants a core | | 212, 233, 258; 233, 235, 279 |

**All four goals are still missed.** The video gap's median has halved, and its p99 is 30 to 40 ms over the goal. The worst 1% of `load` did not move beyond its noise, and a run of 110 s weighs the joins and single collapses twice as much as the headline's.

The host of `load` was short of CPU: its virtual CPUs waited 417, 252 and 84 s in the earlier commit's runs, and 305, 250 and 0 s in the later one's. The later commit's second run had two rejoins and one video gap of 3.5 s, which were not traced.
In `sim`, one participant's join request was delayed by 5.7 s in TCP's retransmissions, which alone is 0.2 of the worst 1%'s audio loss.

The new timing also made a recorded schedule of `search` fail. A standby that had missed a takeover still watched the previous owner, and took the new owner's partition for its own media fault. It now compares no path by a replica that is over 1.6 s old.
