# Congestion of the relay

## Problem

[The relay](relay.md) sent whatever was asked for. It counted against the egress limit, but only the node's own members yielded. On a congested path its repairs made the loss worse, up to four times the demand.

## Design

The sending bridge has two budgets for each peer, and withholds layers from the highest down. The next state of that sender shows them as stopped, so the other section's tiles leave them by the code that follows a weak uplink.

| Budget | Source | What yields |
|---|---|---|
| The egress limit | The node's max-min division. A peer counts as one receiver for each track with an upper layer, but as no more than its viewers. | Upper layers |
| The path | 85% of the delivered bitrate, after two intervals of 200 ms with a growing queue or over 10% loss. After a first congestion it grows fourfold a second. After a further one it grows by 20%, after a hold that doubles from 3 to 30 s. | Upper layers. After 2 s of a long or overflowing queue, also the cameras' lowest, whose tiles then show the fallback stream. |

| Option | Verdict |
|---|---|
| Drop packets at a token bucket | Not built. Every layer would break, and each break costs a keyframe. |
| The downlinks' estimator and pacer | Not built. They need feedback and a record for each packet, for up to 127 peers of each section. Four counters in the existing feedback suffice. |
| The receiving section lowers its demand | Not built. Its tiles would change layers without a freeze, but it does not know the sender's egress limit, and would act a round trip later. |
| A peer counts as one receiver | Rejected by arithmetic. A section of 250 viewers would get one viewer's share. |
| A peer counts as all its viewers | Rejected likewise. It shares each stream among them, so the node's own members would yield first. |

## Results

Four cameras with a demand of 9.6 Mbps cross a drop-tail bottleneck at a round trip of 200 ms, in virtual time. Each row is one run, from 5 to 65 s after the bottleneck appears. The viewers take no fallback stream, and the thresholds were tuned on these runs.

| Path, buffer | Sent before, Mbps | After | Mean stall before | After | Audio received before | After |
|---|---|---|---|---|---|---|
| 6 Mbps, 200 ms | 35.0 | 4.3 | 92% | 1.2% | 41% | 100% |
| 6 Mbps, 5 ms | 39.2 | 1.4 | 61% | 2.2% | 74% | 100% |
| 3 Mbps, 1 s | 20.1 | 2.0 | 100% | 1.1% | 0% | 100% |
| 1.5 Mbps, 20 ms | 36.0 | 1.1 | 100% | 1.7% | 60% | 100% |
| 1.5 Mbps, 5 ms | 35.3 | 0.5 | 100% | 89% | 0% | 99.7% |
| 0.7 Mbps, 200 ms | 35.0 | 0.4 | 100% | 95% | 5% | 100% |
| 5% random loss | 12.7 | 12.7 | 0% | 0% | 100% | 100% |
| 10% random loss | 16.0 | 1.9 | 0% | 0.8% | 100% | 100% |
| 25% random loss | 24.3 | 2.8 | 0% | 0% | 100% | 100% |

That table is of the first version. With the changes below, and viewers who take the fallback stream, the same rows stall for 1.1, 1.1, 4.2, 1.5, 77 and 3.1%.
A loss without a delay never withholds a lowest layer, since it may be random. So behind a buffer of 5 ms, 87% of the audio arrives at 1.5 Mbps and 58% at 0.7. Withholding there had kept 99 and 95%.

## What went wrong

- An independent tester (a model) lengthened a route by 40 ms at 3% random loss, on processes. That counted as a full queue, each interval lowered the estimate to 85% of what was still sent, and all cameras stopped for 27 s.
  A steady delay now needs over 10% loss, and becomes the new base [once withholding has not lowered it](#a-queue-is-what-drains). At 3% the gap is 0.2 s.
- The same tester capped the path for 2 s, and had no video for 12.5 s, against 2.2 s without any control. Faster growth after a first congestion gave 4.8 s. Keeping the lowest layers for the first 2 s gave 2.4 s.
  A path that cannot carry even those now damages audio for that much longer.
- A queue first needed 30 ms of delay. Behind a buffer of 20 ms the relay then kept its parity, sent 6.9 Mbps into 1.5, and stalled for 97%. With heavy loss, 10 ms now suffice.
- Limiting the repairs at any congestion stalled 8% at 25% random loss, and still lost 90% of the audio behind a policer. Repairs are now limited only after a queue, and a loss of over 45% counts as one.
- The part of the egress that no share limits was first the measured total less the granted upper layers. The total lags, so each cut lowered everyone's share for seconds, and the relay used 0.8 of 3 Mbps.
- An idle screen was reported as stopped although it had lost no packet, and replayed its chain. A layer now counts as stopped from its first withheld packet.

## Cost

- A random loss of 10% or more between two nodes now lowers their video to the lowest layer. Before, parity repaired it.
- Each change to a lower layer freezes a tile until its keyframe. The probes of a lasting bottleneck therefore stall 1 to 4% of the time, and the upper layers return up to 38 s after its end.
- The relay has no pacer, so it uses only a quarter to a third of a link with a buffer of 5 ms.
- The lowest layers are sent even beyond the egress limit, and a VP9 stream with spatial layers counts as one.
- Each room's section estimates the path by itself. Their fairness to TCP is not measured.

## Several rooms on one link

An independent tester (a model) ran five rooms over one link of 2 Mbps with a buffer of 200 ms, and they received 73 to 84% of their audio. A channel took a steady delay for a longer route if its own cuts had not changed it, which is always so while others keep the queue full.
It then sent its lowest layers and full parity again, 1.6 times its demand. Even the least parity, one datagram every 50 ms, kept a tight link's queue from draining.

Two rules replace that. A longer route is a delay that rose in one step and then stayed for two windows of 2 s, since a queue passes through lower delays whoever fills it. And no parity is sent while the queue is severe.

The table has the audio received in virtual time, from 6 to 56 s after the cap, for two seeds. Each room has one camera, and needs 0.2 Mbps without it. The rules were tuned on these runs.

| Rooms, tile, path, buffer | Before | The step alone | Both rules |
|---|---|---|---|
| 5, 180p, 1.05 Mbps, 200 ms | 50, 46% | 92, 77% | 99, 100% |
| 5, 720p, 1.2 Mbps, 200 ms | 57, 55% | 100, 98% | 100, 99% |
| 5, 180p, 1.2 Mbps, 50 ms | 100, 61% | 100, 100% | 100, 100% |
| 5, 180p, 1.2 Mbps, 1 s | 97, 98% | 97, 98% | 98, 98% |
| 10, 360p, 2.4 Mbps, 100 ms | 56, 58% | 98, 99% | 100, 100% |
| 1, 180p, 0.2 Mbps, 1 s | 35, 35% | 35, 35% | 85, 86% |

Random losses of 3 to 25%, with and without a route that is longer by 15 to 200 ms, have no stall and 100% of their audio, as before. At 40 and 50% the audio is within 2 points of what it was.

| Option | Verdict |
|---|---|
| One estimate for each pair of nodes | Not built. The tester's link carried four pairs, so each would still have found that sending less does not help. It also needs state that workers share. |
| Keep "half the bitrate has changed nothing" beside the step | A sudden overload by ten times fills a small buffer in one step, and half is still too much: 67 to 80% of the audio behind 20 and 30 ms. |
| Count the 4 s within a run of congested intervals | A random loss of 12% keeps ending the run, so a route that was 15 ms longer stayed on the fallback stream. |
| Compare the latest interval with the lowest raised delay | A draining queue equals its own lowest delay: 91% in one run. Hence two windows. |

The tester's script now has 100% of its audio and no rejoin, in two runs at its full demand. Only 9 to 10% of the 180p frames arrive; the tiles show the fallback stream.

With one room behind a buffer of 1 s, on processes, one run each had 100% of the audio at 450 kbps before and after, and 63% before and 61 to 76% after at 300 kbps. At 160 kbps it had 29%.
What the relay never withholds is about 0.3 Mbps there, so no control helps. Fewer reports or smaller headers would, and were not tried.

**Cost.** A jitter of 20 ms just before a step looks like a filling queue. If the longer route also loses 20%, cameras then stay on their fallback stream for most of the next minute, with 36 to 55% of stall, in five of six runs. Before, they stalled for 0 to 16%. A jitter of 5 ms has no such effect.

**Open.** A channel that opens on a full queue has no lower delay to compare with, and sees only a loss. If three or four of five rooms do, they receive 82 to 92% of their audio in most runs, and less in the marked test. Withholding at a loss alone would bring back the cameras that random loss stops. A buffer of 15 ms is often taken for none.

## A queue is what drains

An independent tester (a model) broke the rule of the step both ways. A route that rose twice never equalled its first step, and a buffer of 25 to 30 ms fills in one step.

One rule replaces it. While a queue looks severe, the delay is judged only once the lowest layers are withheld. If the lowest delay of each second then stays within 4 ms for 2 s, it is a route's. If it has fallen, it is a queue's, and becomes the base only after 10 s within 2 ms.

Virtual time, three seeds (two for the options), on which the rule was tuned. The stall is of one camera without a fallback stream in 30 s.

| Case | The step | Withhold for 2 s, compare nothing | Steady for 2 s after a step, else 4 s | Chosen |
|---|---|---|---|---|
| Audio, 5 rooms, 1 Mbps, 25 ms | 81 to 98% | Not run | 76 to 82% | 99.7 to 99.9% |
| Audio, 5 rooms, 1.2 Mbps, 1 s | 98 to 100% | 17 to 28% | 100% | 98 to 100% |
| Stall, 20 and then 60 ms longer, 15% loss | 26 to 27 s | 3.1 to 3.7 s | 5 to 6 s | 3.2 to 3.8 s |
| Stall, 60 ms longer, 15% loss | 1.8 to 2.7 s | 3.2 to 3.6 s | 3.2 to 3.6 s | 3.2 to 3.8 s |
| Stall, 15 ms longer, 12% loss | 0 to 0.3 s | 2.3 to 2.9 s | 2.3 to 2.9 s | 2.3 to 3.1 s |
| Stall, 60 ms longer, 20% loss, 20 ms of jitter | 11 to 16 s | 13 to 18 s | 13 to 18 s | 13 to 18 s |

The first guess was that the small queue had no time to drain. A trace on processes showed that it does drain, within 1.5 s, but refills in one step, because the link barely carries what is never withheld. The detector must therefore remember the fall.
With 8 s within 4 ms after a fall, one of two runs on processes still had only 89% of its audio, from 16 s after the cap. That run was not traced.

On processes, the tester's small buffers now have 99.8 to 100% of their audio in five runs, against 86 to 93%. Those runs still have up to nine rejoins, as does a buffer of 200 ms. The route with two steps has a gap of 2.7 to 2.8 s in three runs, against 26 s.

**Cost.** A route that lengthens in one step and loses 15% has a gap of 2.5 s on processes instead of 0.4 to 1.1 s, and both clients without a fallback stream rejoin. While a limit is still certain from real congestion, such a route is recognized only after 10 s.

**Open.** The case with jitter did not improve, and was not traced. It stalls for 5 s even without the longer route. A channel that opens on a full queue never has a certain limit, so this rule does not reach it.
