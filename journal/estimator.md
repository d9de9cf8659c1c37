# The downlink estimator

## Problem

Weak links lose 2 to 8% of packets at random and change rate by up to 16 times every few seconds. The estimate must ignore
the loss, follow a fall within a few round trips, and find a rise within 2 s.

## The design

A packet waited at the bottleneck if its send time plus the path's base delay precedes the previous packet's arrival. While
packets wait the link is busy, so their arrival rate is its capacity. That one test measures keyframes, probes and collapses
alike, and needs no gradient, no AIMD and no loss term. The estimate jumps to each measurement.

## Against GCC

Commit 1df9d0a puts the Go SDK's GCC (libwebrtc's parameters, with loss-based v2) behind the same pacer and allocator; the next
commit removes it. Two seeds of 106 participants in rooms of 2 to 18, half on weak links, 70 s. Weak links only:

| Estimator | Stall | Audio loss | Quality | Median error |
|---|---|---|---|---|
| Backlog | 4.6% | 0.75% | 58.8% | 12% |
| GCC | 36.5% | 1.90% | 24.9% | 62% |
| GCC with periodic probing | 36.3% | 1.90% | 24.8% | 61% |

Nearly all of GCC's stall is owed tiles that stay paused: it falls well enough, and climbs at 8% a second. On
`difficult-links.yaml` (stall / quality, one seed, before the fixes for reordering and competing flows below):

| Link | Backlog | GCC with probing |
|---|---|---|
| 3 s buffer | 3.3 / 72 | 19.6 / 35 |
| 20 ms buffer | 2.0 / 68 | 13.5 / 35 |
| 50 ms jitter | 5.3 / 62 | 20.4 / 31 |
| Loss bursts of 8 | 6.0 / 57 | 70.7 / 11 |
| 10% reordering | 3.3 / 53 | 21.5 / 30 |
| Steady policer | 2.6 / 69 | **0.3 / 73** |
| Swinging policer | 10.8 / 50 | 16.1 / 35 |

GCC wins on a steady policer, where our probes pass on the burst allowance and the estimate overshoots until loss corrects it.

## What went wrong, and each fix's own gain

- **A lost feedback packet looked like a slow link.** Its packets' bytes were missing from the span, and a 400 kbps link was
  estimated at 216 kbps. A gap in the reports now ends the run. Stall did not change measurably; paused time fell from 13.6 to 12.3%.
- **The congestion window stopped video after every collapse,** because the dropped packets stay in flight for a whole queue.
  It now binds only when feedback is silent.
- **The policer test fired on 7% bursty loss** when feedback was lost too: 1,765 to 654 kbps on an unchanged link. The window now
  counts only reported spans, and needs 5 standard deviations.
- **An outage counted as a policer** and blocked probes for 5 s. The fault search found it as three violations of promise 3.
- **A train was evaluated only at the next ordinary packet,** and an idle link has none: a paused receiver stayed at 140 kbps on
  a 1 Mbps link. Also found as a violation of promise 3.
- **Bytes without a transport sequence number were invisible.** On a 435 kbps link, audio resends and RTCP made the estimate 190 to
  250 kbps. They now count as part of the next packet. On links of 130 to 700 kbps, worst-1% stall went from 20.8 to 15.9%, and the error from 13 to 10%.
- **Duplicates used all of the limiter's allowance,** so under about 300 kbps no probe had room. They now leave 5 KB. Stall on a link that steps
  between 200 and 700 kbps went from 4.1 to 2.9%.
- **Reordered packets were left out of the byte count.** Counting them took quality with 10% reordering from 53 to 65%, and
  the error from 21 to 11%.
- **A TCP flow starved the call** (RFC 8867 case 5.6: 13% stall, 16% quality), since every sample behind its queue is our own
  rate. Treating a queue that does not drain as shared gave 30% quality and 33% stall: we took 80% of the link and kept the queue so
  full that our frames were late. Claiming at most 55% gave 24% quality and 8% stall. (The last two are a harsher variant, with a
  TCP flow for the whole run at both ends.)

## What did not matter

| Change | Weak stall, before and after |
|---|---|
| Lower jitter margin and shorter samples, for earlier detection | 3.80, 3.95 |
| Resume after a collapse at 30 or 150 ms of queue, not 80 | 3.80, 3.87; and 3.86, 4.08 |
| Probe every 1.5 s, not 0.7 s | 5.15, 4.96, and 1.3 points less quality |
| No probes after the first | 3.63, 5.77, and 9 points less quality |
| No estimate from natural bursts | 5.15, 5.16 (it matters on the uplink, which cannot be probed as freely) |

The noise between runs is about 0.15. The baselines differ because the rows come from different versions of the code.

## Promise 4

A token bucket does not keep it: a burst that was legal at 5 Mbps shares a window with the 300 kbps that follow. The limiter
assumes that the estimate may fall to its floor at any moment, which reduces to one sliding minimum. No run has shown a window above 108.5%.

## Stalled hosts

On separate machines, receivers on fast links sometimes had tiles paused while their node was short of CPU. We guessed that single
pauses in delivery were being read as collapses, and wrote a filter for them. A test with pauses of 40 to 150 ms passed without
it: the packet after a pause has not waited behind its predecessor, so no sample contains the gap. The test stayed and the filter
did not. A node that falls behind for longer is a real bottleneck, and the estimate is right to fall.

## After an outage

The fault search found two ways in which an outage outlived itself. The packets that had waited 2 s in the link reported a 2 s queue, so the pacer held video for as long, and audio
charged meanwhile doubled that: video returned 4.4 s after the link. A report of an empty queue now ends such a hold. And feedback that waited through a
pause of the node raised the round-trip time to over a second, which postponed the keyframe request by 2.5 s. Samples over 1.5 s above the minimum are now dropped.
On a quarter of `recorded-links.yaml` (90 s, one seed) the two together took mean stall from 2.81 to 2.66%, and the good links' audio loss from 1.23 to 0.64%.

At the floor, audio and control traffic leave about 5 KB of the limiter's window and keep the pacer busy, so trains did not start or were cut short, and a cellular link that had returned
to 1.2 Mbps stayed at 110 kbps for 3 s. A link without video now probes regardless of the pacer, with a smaller reserve. In 20 runs on recorded links with a failure every 10 s, that removed the 3 late
recoveries of this kind and took the cellular links' stall from 4.92 to 4.82%. Exempting such links from the cap for shared queues changed no average, and was dropped at first. A later violation showed its use: a new owner that had
seen only the floor held a 4 Mbps link there for 4 s.
