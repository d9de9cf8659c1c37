# The roofline for stall: an oracle one round trip late

## Problem

The goals for peak.yaml are a worst-1% stall of 2%, a mean stall of 0.5% on weak links, and a quality of 55% there. Before tuning,
we needed to know how much of that any forwarder can reach.

## Method

Commit a56fb17 has `internal/testbed/oracle`; the following change to the checker removed it. It is a packet-level model of the
plan's links (rate steps, drop-tail queue, Gilbert loss, delay and jitter) with an idealized node, scored by the real recorder and report:

- It learns each link's rate, and each packet's fate, exactly one round trip late. It steers the senders with the same knowledge.
- It gets a keyframe of any layer at once, at no cost to the sender. Upper temporal layers reference only the base layer.
- It paces audio first, then base frames. It sends audio twice on lossy links, and doubles the resends of audio and base frames.
- It raises tiles one step at a time within a share of the known rate. Owed tiles play whatever the budget.

It has no faults. By arithmetic, peak.yaml's five crashes add about 0.1% to the mean and up to 0.5% to the worst participants.
It is one policy with perfect knowledge, so its scores are attainable with that knowledge, and are not a proven bound.

## Results

peak.yaml, seed 2, 846 participants, one run each, leaving out each sender's first 2 s. The share is the part of a weak downlink's known rate that media may use.

| Variant | Worst-1% stall | Weak stall | Weak quality | Worst-1% audio loss |
|---|---|---|---|---|
| Share 80% | 8.76% | 2.34% | 77.6% | 0.53% |
| Share 60% | 5.15% | 1.38% | 64.7% | 0.43% |
| **Share 50%** | **3.80%** | **1.18%** | **56.5%** | **0.38%** |
| Share 80%, each base frame of the lowest layer sent twice | 14.98% | 5.82% | 71.3% | 0.59% |
| Share 80%, a keyframe costs no more than a base frame | 5.93% | 1.43% | 77.0% | 0.54% |
| Share 80%, no random loss | 3.32% | 1.24% | 79.3% | 0.35% |
| Share 60%, at most 1,200 kbps | 3.48% | 1.09% | 53.3% | 0.29% |
| Share 70%, at most 900 kbps | 4.55% | 1.27% | 48.0% | 0.24% |
| Share 50%, audio sent once | 3.70% | 1.05% | 58.2% | 0.81% |
| Share 50%, a keyframe costs no more than a base frame | 3.09% | 1.01% | 55.4% | 0.36% |
| Share 50%, 40% FEC on base frames, uplink share 70% | 3.57% | 1.64% | 56.0% | 0.49% |
| Share 50%, 40% FEC, uplink share 60%, keyframes of 3 mean frames | 2.69% | 1.22% | 55.2% | 0.50% |
| Share 50%, uplinks without loss or queue | 2.33% | 0.92% | 57.3% | 0.29% |
| Share 50%, no random loss | 1.70% | 0.75% | 57.3% | 0.23% |

Good links had a quality of 95 to 99.6% and a stall of at most 0.03% in every variant.

## Conclusions

- Utilization is the main lever. From 80% to 50% of the link, stall halves. Quality above the goal is best spent on headroom.
- With no random loss at all, rate collapses alone cost 0.75% on weak links at the goal's quality. The goal of 0.5% is below every
  variant. About 3% is a realistic aim for the worst 1%.
- The worst participants are of two kinds. In rooms of two or three with both ends weak and far away, a repair on each hop misses
  400 ms; with FEC they no longer led the list. In large rooms at 300 to 500 kbps the owed tiles alone fill the link, and redundancy that
  is not budgeted makes them worse.
- Wrong guess: that an absolute cap on weak links would beat a share, since the damage of a collapse grows with the rate before it.
  At equal quality the two were about the same.
- Wrong guess: that sending small base frames twice would be nearly free. It was the worst variant.
