# Allocation, and why weak links still stall

## Problem

The goals on `peak.yaml` are a worst-1% stall of 2% and a mean of 0.5% on weak links, at 55% quality. The first version had 15.6% and
4.7%. **Neither goal is met**; docs/smoothness.md has the current figures. The oracle (oracle-roofline.md) scores 3.8% and 1.2% at that
quality, and 8.8% and 2.3% at the share of the link that we use.

Unless noted, figures are weak-link stall in simulations of 106 participants in rooms of 2 to 18, half on weak links, with two or three
seeds. Noise is about 0.15. This mix has more large rooms than `peak.yaml`.

## What helped

| Change | Stall before, after | Note |
|---|---|---|
| Steering the uplink | Worst 1% of `peak.yaml` 15.6, 10.0 | uplink-steering.md; measured together with the next row |
| Sticky admission, with a margin | 5.15, 3.63 | Tiles paused and resumed each time a second person spoke or the speaker changed. Lighter probes and shedding came with it |
| Sticky admission without the margin | 5.15, 6.27 | Failed: with every tile at its lowest rate and no slack, each keyframe stalled them all |
| Fewer tiles (keep 0.70 for 0.75, resume 0.64 for 0.70) | 7.13, 6.14 | A room of 30 with 14 cameras |
| Counting the link's queue when shedding | 6.14, 5.97 | The same room |
| Spare budget to frame rate, not duplicates | 4.69, 4.62 | And 1.7 points of quality; 4.3 points in the all-hands |
| Duplicating base frames that have no time for a repair | 1.90, 1.49 | Weak senders, lossy fast downlinks |
| Filling to 98% of the estimate, not 94% | 3.80, 3.92 | Underruns 11.2% to 4.1% |

## What did not

| Attempt | Stall before, after |
|---|---|
| Resending base frames blindly after a collapse, a queue sooner than their feedback (commit b4efae1) | 3.86, 3.80 |
| Holding upper temporal layers at the first sign of a queue, one feedback sooner | 4.52, 4.43, and underruns 6.4% to 8.7% |
| No duplicates as fill | 3.86, 3.77, and underruns 11% to 50% |
| An estimate of 83% of capacity, not 90% | 4.52, 4.70, and 3.7 points less quality |
| Capping lossy links at 1.4 Mbps (room of 30) | 7.13, 9.79: owed tiles stay paused |
| No audio RED behind a queue | 4.52, 4.38, but audio loss 0.65% to 0.77% |
| Keyframes behind other frames | 4.52, 4.58 |

## The cause of what remains

Three quarters of the stall on weak links follows a fall of the rate. We measured one fall from 2 Mbps every 12 s, at 110 ms RTT and 5% loss,
in rooms of seven:

| New rate | Stall | Quality | Stall at 70% of the estimate, no fill | Quality |
|---|---|---|---|---|
| Unchanged | 0.12% | 64% | 0.02% | 45% |
| 1,400 kbps | 0.31% | 58% | 0.08% | 41% |
| 1,000 kbps | 1.17% | 54% | 0.32% | 38% |
| 800 kbps | 2.56% | 53% | 1.18% | 38% |
| 600 kbps | 5.08% | 51% | 2.95% | 37% |
| 400 kbps | 6.82% | 47% | 5.93% | 35% |

Random loss is solved. A collapse is not, and packet traces show why. The node learns of it after 190 to 260 ms, of which the round trip is
110. By then a fall by more than about 2.2 times has filled the 300 ms queue. With 75 ms of path delay that uses up the 400 ms deadline, so
every byte of keyframe or repair that follows is late until the backlog has drained. A tile that must pause counts as stalled until the
notice arrives, and the notice waits in the same queue. Each such fall costs 300 to 550 ms, and `peak.yaml` has one about every 20 s.

We expected lower utilization to be the lever, as it is for the oracle. It is a weak one, because the chance of such a fall goes with the
logarithm of the sending rate: a quarter less stall costs over a quarter of the quality, and the underrun goal too. The oracle also pays no
fill, no probes and nothing for a keyframe's upper layers.

Two readings of the checker make these figures higher than others would: a tile counts from its subscription, and a pause notice is
compared with capture time, although the frames before it were still being shown. We left both as they are.

## Left to try

- Feedback on request, which would save up to 25 ms of each reaction. Browsers do not offer it by default.
- A second slot that always carries a large tile's lowest layer, so that a collapse needs no keyframe. It costs about 50 kbps a tile.

## Found by scenarios that nobody tuned for

| Case | Change | Before, after |
|---|---|---|
| A screen share on a steady 600 kbps link left no room for the owed cameras | A tile with one frame rate needs less margin | Stall 34.7, 13.1% |
| The same: each large screen frame held up the cameras for a second | Waiting earns at most 120 ms of priority | 13.1, 10.5% |
| 80 ms of jitter on a 1.5 Mbps link hid every probe | Trains last twice the jitter margin | Quality 36, 43% |
| A call without video never probed, so the second speaker was withheld after a dip | Probe up to two speakers | Worst-1% audio loss 0.54, 0.05% |
| 500 random scenarios with up to 300 ms RTT, 10% loss, 1 s queues and 150 kbps | The first three rows; pausing the tiles of a sender whose frames do not decode; no second screen keyframe while one can be in transit | Scenarios that break promise 3: 19, 15 |

Those 15 are still violations. The ones that we read are a screen keyframe that a 300 kbps uplink cannot carry in 3 s, or audio behind a 1 s
queue or a 300 ms round trip with 10% loss. Telling such a client to rejoin would satisfy the promise's wording and make its call worse, so we do not.
