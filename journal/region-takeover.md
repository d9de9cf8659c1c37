# A faster takeover after the loss of a region

## Problem

A far standby took a room 0.52 s after the loss of its region with 178 nodes, and 0.67 s with 400. It [waited for the clients' reports of silence](silence-reports.md), since a region that is only cut off must keep its calls.

## Where the time went, and the limit

In ms, for regions 90 ms apart and clients 40 ms from their own. The parts are counted from the timers, and their sums agree with `sim`. The three chains run in parallel.

| Chain | Before | Now | Least |
|---|---|---|---|
| **The report:** the last packet's path, the silence, the path to the standby | 20 + 450 + 65 = **535** | 20 + 180 + 65 = **265** | 185, since a quiet room gets a beacon only every 100 ms |
| **The suspicion:** half a round trip, the ticks, the timeout | 280 | **280** | 245, if a pause of 200 ms is to move nothing |
| Then a witness, which had to probe the owner across regions | Until 380, or 530 after one late segment | None | |
| **The check of the clients,** 130 | After the witness: until 510 | From the first late reply: until 260 | |
| **Takeover** | 535 | 280 | 245 |
| Nomination, the held offer, the next frame, uplink, downlink | 65 + 17 + 10 + 65 + 65 | The same | 205 |
| **Audio gap** | 757 | 502 | 450 |

The earlier limit of 0.09 s assumed that the loss is known at once. No silence shows that: a standby which acts so soon moves a region for one late segment.
All three chains had to change. The takeover on silence alone, which that entry tried as a bound, gained almost nothing for this reason.

## Decision

1. **A second, earlier report.** A client sends `+gap` after about 150 ms. Loss causes that too, so it counts only from six clients and half of those that the standby backs in the region. That must also hold without the clients of any one owner,
   within 400 ms of the region's silence, and with at least two of its nodes falling silent together. One stalled owner among 140 therefore cannot move a region that has just been cut off. `+silent` is unchanged, so earlier SDKs keep their timing.
2. **That evidence replaces the witness and the longer timeouts,** which exist for one slow node and for late segments. The standby still needs input from some other process, and still adds its own recent stalls.
3. **The far standby probes the region's other nodes and checks its clients** as soon as no node there answers.

A browser keeps one idle peer connection for the early report, and replaces it at most every 10 s. The delay until its first check, during a call, in 12 trials each:

| | Four idle cores | Both browsers and the cluster on one core |
|---|---|---|
| Chromium: a new connection; a prepared one | 6 to 27 ms; 1 to 3 ms | 12 to 212 ms, and one late report; 4 to 42 ms |
| Firefox | 5 to 11 ms; 2 to 8 ms | 29 to 828 ms, and one missing; 10 to 168 ms |

Both still sent it within 7 ms after 35 s of idling. The page notices a gap 100 to 200 ms after the last packet, by its samples; the Go SDK waits 180 ms.

| Option, not built | Why not |
|---|---|
| Lower the delay of the one report | It counts from two clients of one owner, for 3 s. Weak links would move regions in a partition. |
| Report only when the standby's check asks for it | A page sees that check only in its statistics: about 300 ms in all. |
| Prepare the connection as the answerer | It would need the credentials in advance, and so a new connection at each ICE restart. |
| A cut-off owner sends beacons faster | It could start only 100 ms after the cut, and the window above does the same. |

## Results

`sim --no-video` of `region-loss.yaml`, with the fault moved to 14 s, in a surge of 8 s. It compares f1522e6c with that commit plus the changes of this entry, on seeds 101 to 105, which tuned nothing. No run had a violation, a new session or a needless takeover.

| Each seed, ms | Before | After |
|---|---|---|
| Takeover, p50 | 506, 495, 519, 520, 530 | 271, 270, 270, 270, 270 |
| The last of 59 to 74 rooms | 780, 520, 620, 700, 550 | 380, 400, 420, 400, 410 |
| Audio gap, p50 | 748, 722, 732, 730, 752 | 538, 502, 538, 495, 499 |
| Audio gap, p99 | 1,138, 886, 993, 2,055, 2,062 | 805, 733, 742, 1,629, 1,412 |
| The longest | 2,082, 896, 2,525, 2,832, 2,236 | 1,839, 783, 2,453, 2,058, **2,848** |
| Affected members that rejoin | 69 to 80% | 13 to 24% |

The three changes above, alone on seeds 1 to 4, gave the whole gain in the medians: from 400 to 530 ms down to 261 to 280, and from 697 to 777 down to 492 to 550. They were not measured apart.

`load` of that scenario with video, its fault at 20 s in a surge, seed 7451, on 32 AMD EPYC vCPUs. Three runs each, alternately; about 340 members were affected, and no generator fell behind.

| Each run | Before | After |
|---|---|---|
| Audio gap, p50, ms | 839, 799, 815 | 541, 552, 548 |
| Audio gap, p99 | 1,102, 1,050, 1,006 | 715, 757, 760 |
| Video gap, p50 | 992, 953, 933 | 663, 686, 680 |
| Video gap, p99 | 1,504, 1,650, 1,722 | 1,199, 1,456, 1,302 |
| The longest video gap | 2,956, 2,312, 1,940 | 1,284, **3,724**, 2,560 |
| Affected members that rejoin | 313, 318, 309 | 93, 72, 97 |
| Rejoins that no fault explains; not traced | 0, 2, 1 | **37**, 2, 2 |
| Misses of promise 3 | 0, 0, 0 | 0, **1**, 0 |

**That miss is probably a cost of this change.** Its log was not kept, but `sim` with video has one like it in eight seeds, against none before. There a weak receiver followed the takeover before its deadline, so it did not rejoin.
It therefore left its lost gateway only after 3 s, and no list of tiles reached it meanwhile; its rejoin came 0.4 s too late. Before, nearly every client rejoined after 0.9 s, and that hid the known freeze behind a silent gateway.
Sixteen such seeds had no miss on later code, which has no fix for it. A client that has changed its owner could leave a silent gateway at once. That was not built; all clients of the region would then dial within a second again.

Real browsers: five Chromium and two Firefox pages in one audio call on `steadycall dev --regions us,eu,in`, which has no delay between regions, on four cores. Every process of the call's region was stopped. Three runs each, in turn:

| | Takeover, ms | The pages' audio gaps, ms |
|---|---|---|
| Before | 418, 416, 439 | 568 to 719 |
| After | 215, 279, 244 | 393 to 607 |
| The new servers with the SDK of 0ebace08 | 402, 376, 386 | 512 to 633 |

Other faults in `sim`, with 40 rooms on eight nodes in three regions, and seeds 101 to 104. The partition is that of the scenario above.

| Fault | Before | After |
|---|---|---|
| Crash of a node: audio gap at p50 | 121 to 195 ms | 126 to 194 ms |
| Hang of a node | 333 to 419 ms | 339 to 413 ms |
| Loss of a zone | 383 to 402 ms | 334 to 433 ms |
| Eight pauses of single nodes, of 150 to 400 ms: rooms taken | 64 | 54 |
| A region's only node pauses for 330 ms; for 400 ms: rooms taken, three seeds | 0; 36 | 0; 36 |
| Partition: needless takeovers; sections taken, since they span regions; those recovered without a standby | 0; 145; 2 | 0; 144; 3 |
| Partition, and one node pauses for 220 ms just then: rooms taken | 0 | 0 |
| **A whole region pauses** for 180 ms; for 320 ms: rooms taken | 0; 0 | 0; **65, which is all** |

**That last row is the price.** A region now tolerates as short a pause as a single node does. No takeover within 0.3 s can avoid it.
A wrong first version also moved the rooms of a region's only node after a pause of 330 ms; hence the second silent node in rule 1.

`search` on seeds 4500001 to 4500200 had one failure before and after with `--regions --requests`, 9 and 8 with `--spread --extended` too, and none with `--limited-cpu`.
None was a wrong answer. The only seed that fails only now, 4500139, has an echo that is 5 s late in a room over its data budget, 37 s after the last fault.

## Members who have just joined

Every gap over 1.1 s belongs to a member whose handshake had ended shortly before the loss: up to 0.3 s, or over a second on a weak link. It has no path to a standby, and needs an offer through another gateway.

| Change, on the eight such members of seeds 1 to 4 | Gain |
|---|---|
| [Gateways remember takeovers](bugs/resume-waits-for-the-claim.md) | 0 to 1,120 ms; five gained |
| A session under 3 s old dials once its gateway has sent nothing for 200 ms, and the new owner does not hold its offer for the standbys (six of them) | 200 to 860 ms |

They still lose 1.3 to 1.7 s on good links, and up to 2.8 s where TCP must repeat the answer. What is left is 0.5 s to notice, three round trips for the gateway, and two for the offer and ICE, all across regions.
Only standbys in the first offer would remove that, at the [cost of a slower first check](second-standby.md) in every join.

## What else stands in the way

- A standby that backs fewer than six clients in the region, or mostly those of earlier SDKs, waits for `+silent`: 0.52 to 0.58 s.
- With 400 nodes, the takeovers spread from 0.3 to 2.4 s, even among the rooms of one owner at one standby, and whatever its stolen CPU time. The nodes had 15% of their CPU idle then. The late check of the clients is my guess; it is **not traced**, and that run was not repeated.
- Its claims took 7.8 s at p50. The store's leader was in the lost region, and the first claim committed after 3.4 s. Then the two American members had 0.7 of 4 cores idle, at about 350 proposals a second.
  In the control-plane model with 399 nodes, a room costs four writes in the first second after the store's return. Media does not wait for them; joins and new standbys do.
