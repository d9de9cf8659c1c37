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

## A second attempt, from packet traces

Sixteen seeds of one room of 12 or 18 for 150 s, since such rooms make up the worst 1%. Stall is that of weak links, weighted to `peak.yaml`'s share of weak senders. Noise is about 0.06.

| Part of the stall, of 4.5 points | Points | Each time |
|---|---|---|
| Tiles that a collapse pauses, from their last frame until the notice arrives | 2.3 | 370 ms after a fall by 2 to 3 times, 480 ms by over 5 |
| Tiles that continue through a collapse | 1.1 | 400 to 530 ms |
| No collapse of the downlink: mostly weak senders, whose frames have no time left for a repair | 1.1 | |

The first row is near its floor. The node decides about 200 ms after the fall, the notice waits 300 ms in the full queue and travels 55 ms, and the last frame
that is on time left about 50 ms after the fall. The owed tiles alone take about 40% of a link, so no policy keeps a fall by five times from filling the queue.

| Kept | Before, after |
|---|---|
| Base frames first, by capture time, with the priority passed to the frames ahead of them. They had waited 50 to 100 ms at the node | 3.94, 3.84 in mixed rooms; from weak senders 5.61, 5.10 |
| A tile that is being paused keeps its base frames for 400 ms, at the cost of the others' upper layers | 4.25, 4.17 |
| Video resumes at 30 ms of queue, not 80 | 4.25, 4.16 |
| Duplicates 25 ms behind their original, not 6 | 4.12, 4.04 |
| A new probe at once after any rise | 4.12, 4.07. It cost 3.5 points of quality on a policer, so it is off after one |

| Not kept | Before, after |
|---|---|
| A cautious estimate for lossy links, with pacing and admission still from the capacity (commit 0062398, removed), at 88% | 4.07, 3.98, for 7.6 points of quality and an estimate error of 18% |
| The same at 85 and 70%, in mixed rooms | 3.88, 3.55 and 3.96, for 6.5 and 13 points. At 70% collapses cost a fifth less, and owed tiles stay paused |
| Half the frame rate wherever the link exceeds the demand | 4.25, 3.88, for 8.5 points of quality and 7% underruns |
| Holding upper layers and probes when a report lacks packets that should have arrived | 4.25, 4.25 |
| Samples of 60% or 35% of the length, to detect sooner | 4.06, 4.01 and 4.04 |
| Pausing down to the owed tiles at the first sign of a collapse | 4.01, 3.95 |
| An independent frame waits 20 ms for an uplink repair, not 60 | 4.12, 4.00, but a lossy sender's receivers lose frames: 24 a second at 3% loss |
| Pacing 12% faster while catching up | 4.01, 4.08 |
| Probes at five times the rate; and every 600 ms | 4.07, 4.06; 4.25 |
| Resending every base frame whose report was lost | 4.12, 4.37 |
| FEC from 120 ms of round trip | 4.03, 4.26 |
| Upper layers wait a third or half as long, in mixed rooms | Unchanged, for 4.4 points of quality |

We expected the seven points of quality above the goal to buy a third less stall. Three designs spent them, and each bought under a tenth, so the quality stays.

On `peak.yaml` the kept changes together took one seed from 7.72 to 7.17% for the worst 1%, and from 3.85 to 3.57% on weak links, at the same quality. Two other seeds then
scored 7.4 and 7.9%, so the gain is smaller than the difference between seeds. On the 3G traces stall fell from 6.6 to 5.8%, and on the other link shapes it stayed within the noise.

In the all-hands, nine tenths of the stall follows a fall by three times or more. Its quality is bounded by the node: 2 Mbps a receiver is 77% of what the metric counts as usable,
and headers, audio redundancy and repair leave about 62% of a weak link as payload, so about 48% is the most that this design can score.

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
