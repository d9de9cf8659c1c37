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
  A steady delay now needs over 10% loss, and becomes the new base once half the bitrate, or 4 s of cuts, have not changed it. The gap is 0.2 s.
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
- Each room's section estimates the path by itself. Their fairness to each other and to TCP is not measured.

**Open: several rooms on one bottleneck.** An independent tester (a model) ran five rooms over one link of 2 Mbps with a buffer of 200 ms. They received 73 to 84% of their audio, against 68% without any control and 97 to 100% before cba6ff07. Each section estimates alone, so it finds that sending less does not help. Undoing that commit would bring back cameras that heavy random loss stops. One estimate for each pair of nodes is the likely fix, and was not attempted.
