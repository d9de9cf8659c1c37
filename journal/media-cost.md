> Commit a0b6490 has the code of the passages that it added to this entry ("The real mix, with the fallback layer").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/media-cost.md` shows the passages.

# CPU cost of forwarding

## Problem

The goal is 3 µs of CPU for each packet, in plus out, on `node-cost.yaml`. The first figure on an otherwise idle machine
was 8.3 µs. A participant there causes 550 packets a second, about 400 of them outgoing.

## Method

All figures are from a 32-vCPU AMD EPYC virtual machine, on loopback: `steadycall load scenarios/node-cost.yaml` for 24 or 26 s, with 600
participants on two nodes. The same binary varied by up to 20% between rounds. So two variants ran at the same time, each on 16 cores,
three times. Pairs from one round agree within about 2%; other comparisons are marked "unpaired".
On a machine that also ran simulations the cost was 9 to 14 µs, and only profiles were of use.

## Roofline

| Step, on this machine | Cost |
|---|---|
| One `sendmmsg` message of 1, 2, 4, 8 datagrams; the receiver takes them one by one | 5.9, 8.3, 10.2, 15.2 µs |
| The same, if the receiver has UDP GRO | 4.8, 5.7, 5.4, 6.7 µs |
| AES-GCM on 1,200 bytes | 0.5 µs |
| A sleep and wake-up of one thread | 40 to 65 µs |

On loopback the sender also pays for the receiver's protocol stack. With one message for each frame, audio packet and report, a
participant needs about 230 messages a second. That is 2.2 µs a packet for sending alone, and about 2.9 µs with receiving and AES. The goal is
therefore out of reach unless messages get fewer.

## Changes, each with its own gain

| Change | µs a packet, without | With | Gain |
|---|---|---|---|
| UDP GSO for the packets of one frame (unpaired) | 9.97, 9.31, 8.49 | 9.03, 8.26, 8.21 | 9% |
| Workers share threads (unpaired; 16 workers a node) | 10.55, 9.67, 9.13 | 9.03, 8.26, 8.21 | 14% |
| Sleep without the Go scheduler, 600 participants | 9.15, 8.27, 8.26 | 9.03, 8.26, 8.21 | None |
| The same, 120 participants | 7.95, 7.04, 7.16 | 7.39, 6.35, 6.28 | 10% |
| Own SRTP instead of pion/srtp (unpaired; commit 8173afa) | 9.03, 8.26, 8.21 | 7.32, 6.98, 6.90 | 16% |
| Tick of 4 ms instead of 2 ms | 7.32, 6.98, 6.90 | 7.12, 6.26, 6.55 | 5% |
| Join a destination's datagrams across a pass (unpaired) | 7.12, 6.26, 6.55 | 6.88, 6.19, 6.32 | 3% |
| UDP GRO on every socket, the generator's too | 6.88, 6.19, 6.32 | 6.23, 5.63, 5.76 | 9% |
| One running sum for the tile queues; timers on a grid (unpaired) | 6.58, 6.22, 5.65 | 6.76, 5.52, 6.30 | Within noise |
| Padded frame batches | 5.32, 5.56, 6.31 | 4.38, 4.42, 5.10 | 19% |
| Of that, the padding (against batches with at most 16 bytes of it) | 5.96, 5.59, 4.86 | 5.35, 4.80, 4.32 | 11% |

**Wake-ups.** The first driver gave each worker a thread, called `time.Sleep` and then `epoll_wait`. A small program that works for 100 µs
every 2 ms showed 4.7 context switches and 244 µs of overhead for each pass, against 1.4 and 65 µs with a raw `nanosleep`. The Go monitor
thread and a spinning thread woke each time. We expected a large gain, and got none at full load, where the runtime never goes idle. It
stays for the lightly loaded case. Its price is that a ticking thread keeps its processor, so `GOMAXPROCS` is raised to match.

**SRTP.** In a hot benchmark pion/srtp and our code are equal, at 1.05 µs for an encryption and a decryption. In a loaded node, two maps, a parsed header and a
big-integer replay window were each a cache miss, and together cost more than AES. Flat tables fixed that.
The primitives are the standard library's, and a test compares each ciphertext with pion's.

**GRO is mostly a property of the measurement.** It removes segmentation, and part of the client's receive path, from the sender's
bill on loopback. A real node pays neither if its network card segments UDP, and pays for segmentation if it does not. A
server that sends no segmented datagrams gains nothing from it.

**Frame batches.** Our first estimate said that padding could not pay: at a 4 ms tick a receiver rarely has two frames to
merge, and a segment cost 1.3 µs. That missed two things. With GRO a segment is almost free. And audio already wakes each receiver
every 20 ms, so frames can wait for it. Loopback packets fell from 4.75 to 3.35 million a run. The price is 3.7% more bytes on loopback,
both directions counted, and a p95 delay of 80 instead of 65 ms. Batching every frame raised the stall of good links in the simulated peak from 0.28% to
0.31% and 0.32%, so frames that are late or come from a lossy sender now leave at once. That left 0.32% against 0.30% and 0.28% against 0.24% on two new seeds, with weak links and the worst 1% unchanged. It is off for any link that is lossy or short of capacity, and for a node near its egress limit.

## What did not work

| Attempt | Result |
|---|---|
| Tick of 8 ms | No cheaper than 4 ms (6.41, 6.44, 6.32 against 6.23, 5.63, 5.76). Quality on good links fell from 98% to 85%, probably because the estimators read the tick as queueing delay. |
| Profile-guided optimization, from a profile of `sim` | 5.96, 6.10, 6.05 against 6.23, 5.63, 5.76, unpaired. The profile is flat and waits for memory. |
| Huge pages for the heap, by `MADV_COLLAPSE` | 2% and 3% in two valid pairs, for 8 to 10% more memory. One run stalled. |
| `LockOSThread` for each worker thread | 6.51, 6.19, 5.70 against 6.58, 6.22, 5.65 |
| Filling threads to 65% instead of 45% | About 1%, for longer passes |

AF_XDP and io_uring were not tried. AF_XDP needs privileges and does not apply to loopback.

## A busy worker looked like a bad uplink

With a node confined to one core at about 65% load, quality was 69%, 80% and 56% although no packet was lost. The node timed
uplink packets when it read them, so a wait in the socket buffer read as a queue on the sender's link, and upper layers stayed off.
With kernel receive timestamps (`SO_TIMESTAMPNS`) the same runs gave 97%, 99% and 98%. The 8 ms tick above was tried before this fix.

## A CPU governor, removed

A saturated worker loses audio along with video. Commits 040fa74 and 413193d turned CPU shortage into an egress limit; 1eb0bbc removed that again. One run each:

| Trigger | 600 participants on 2 cores: stall, quality, audio loss | One room of 1,000: audio loss (generator behind) |
|---|---|---|
| None | 7.8%, 55%, 1.3% | 94% |
| 93% utilization | 38%, 15%, 0.4% | 11% |
| That, and socket overflow for 1.5 s | 19%, 27%, 1.5% | 18% |

We had assumed that fewer bits mean less CPU. But a limited receiver is no longer batched, and its packets cost 9 to 10 µs
instead of 4.5, so the limit sustained itself. The same trap exists without a governor: once a worker saturates, its delay lowers the
estimates, batching stops, and the worker stays saturated. One node carried 540 participants on 2 cores at 99% quality, while
nodes with 450 and standby duty fell to 59%. The likely trigger is the join phase, in which every sender still sends three layers; we did not confirm it.
The next step is to make a CPU-limited worker batch more, not less, and to shed frames per second instead of bits.

## Memory and joins

Frame buffers are over half of the heap. `GOGC=30` lowered resident memory from 1.08 to 0.97 MB a participant at no measurable CPU cost,
because those buffers hold no pointers. A smaller frame pool alone changed nothing; with both it is 0.89 MB.

P-256 instead of X25519 cut both ends of a DTLS handshake from 1.08 to 0.84 ms. Go generates an X25519 key with a full scalar multiplication. Building an offer and
parsing its answer take 37 µs, from templates and a line scanner. Yet a join and a leave cost the two nodes 9 ms when they arrive one by one. A profile of a
join surge was spread over DTLS, the encoding and encryption of 80 KB of offers, and thread wake-ups. That was not optimized.

## Shedding frames

[overload.md](overload.md) continues this: graded steps replaced the switch below.

`all-hands.yaml` on real processes once had 36% stall and 19% audio loss, while `sim` had 2%. Its one worker was saturated whenever the links
were fast, and the socket dropped the senders' packets. Lossy receivers are never batched, and a lower estimate barely lowers their packet count,
since a thumbnail's frame is one packet. So an overloaded worker now drops the top temporal layer and stops duplicates, and leaves the estimates alone.

| Run | Without: stall, audio loss, quality | With |
|---|---|---|
| `all-hands.yaml`, seed 301, side by side | 3.2%, 0.45%, 37% | 2.0%, 0.23%, 32% |
| `scaling-1`, on a shared machine where it overloads | 9.9%, 3.1%, 52% | 8.4%, 2.8%, 36%; and 8.9%, 2.5%, 47% |

The 36% run was not reproduced, so we have not shown that shedding prevents it. It helps at the edge and not beyond it, and it raised the
all-hands' underruns from 0.6% to 32%.

We first lowered admission from 600 to 300 a worker. Two tests failed rightly: a one-core node then refused the 301st member of an all-hands, and
a join at the target's density. The limit is 400, the measured figure for a core.

## Second round: memory latency

The round started at 4.4 to 4.8 µs (94b16c8). `perf` showed 34% kernel, 7% AES and a flat rest whose hottest instructions were the first
load from a tile, a slot or a cipher. The virtual machine has no performance counters, so a small program measured the memory instead, over 256 MB:

| Access | 4 KiB pages | Huge pages |
|---|---|---|
| A load that depends on the previous one | 310 to 350 ns | 170 ns |
| The same, prefetched in groups of 20 | 16 to 23 ns | 5 to 14 ns |

A node touches a session every 10 to 30 ms, and by then it has left the cache. So about ten dependent loads were the whole budget of a packet.

Figures marked "quiet" are three alternating runs of `node-cost.yaml` on an otherwise idle machine, whose host still made one binary vary from 3.0 to 3.7 µs.
The others are from a shared machine, at 210 to 300 participants: "paired" ran at the same time on two cores, and "single" is one run each, one after the other.

| Change | Without, µs | With | Method |
|---|---|---|---|
| Staged prefetching, and one 64 KiB send buffer instead of 128 buffers (a7653aa) | 5.86 | 5.40 | Single |
| Frame pool in proportion to its use | 5.40 | 5.42 | Single; no gain, but far fewer collections |
| Huge pages from the start | 5.42 | 4.95 | Single |
| Recycle frames that no tile took; skip unchanged replicas | 4.95 | 4.77 | Single; memory fell from 1.24 to 0.78 MB |
| All of the above (dd70f74) | 5.03, 5.55, 4.54 | 4.08, 4.39, 3.96 | Quiet |
| One more packet to keep a batch in one datagram; feedback every 250 ms; one batch timer a room; session cache; no nil checks in prefetches (f9562e7) | 4.34, 3.75, 3.91 | 3.29, 3.26, 3.38 | Quiet; it includes commits on other subjects that touch the node |
| Of that, the extra packet, in participants a core | 508, 483 | 541, 476 | Paired; a mean of 3%, within the noise |
| Of that, the slower feedback, in participants a core | 511, 520 | 502, 543 | Paired; a mean of 1%, within the noise |
| Prefetch unbatched receivers in groups (fb1df00), one lossy room of 110 | 9.50 | 8.28 | Paired, once |
| No offers of a layer that no tile takes; frames in slabs (79c3c43) | 3.45, 3.47 | 3.42, 3.33 | Paired |
| One worker instead of 32 on one core, which led to using few workers at light load (a8f1eaf) | 4.07, 3.50 | 3.57, 3.05 | Paired |

**Prefetching** gained less than the table of latencies suggests. A participant needs about 20,000 cache lines a second (counted from the code), and a core
fetches one in 10 to 20 ns at best, so the prefetches themselves are now 9% of the CPU. One trap: `&pointer.field` compiles to a load, as a nil check, which waits for the very line that was to be prefetched.

**Huge pages** had gained only 2 to 3% by `MADV_COLLAPSE` in the first round. Marking address space before the heap grows into it needs no copying and covers everything.

**Datagrams.** A count showed 92 sends a participant and second: 50 batches, 27 second halves of batches whose packet sizes differed by more than RTP's 255
bytes of padding, and 10 feedback packets. Cutting a large frame into one more packet removes most of the second halves. It also adds 3% to the packet count, so 3 points of that row's
gain in µs a packet are dilution; participants a core rose from 419, 486 and 466 to 536, 541 and 522. Padding in a header extension has no limit, and was rejected because it would add about a tenth to the egress.

**Weak links.** `peak.yaml` in `sim` at half scale for 130 s, seeds 711 to 713, before and after each commit that changes behaviour:

| Commit | Weak-link stall, % | Worst 1%, % | Good-link stall, % | Weak-link quality, % |
|---|---|---|---|---|
| Before dd70f74 | 4.01, 3.82, 3.77 | 8.75, 8.68, 10.12 | 0.30, 0.33, 0.35 | 62.4, 63.4, 62.0 |
| dd70f74 | 4.07, 3.81, 3.84 | 8.49, 8.26, 10.75 | 0.31, 0.33, 0.36 | 62.3, 63.6, 62.3 |
| Before f9562e7 | 4.14, 3.92, 3.92 | 8.50, 9.44, 10.88 | 0.32, 0.33, 0.37 | 62.5, 63.5, 62.4 |
| f9562e7 | 4.06, 3.84, 3.91 | 8.60, 8.17, 11.08 | 0.30, 0.30, 0.38 | 62.6, 63.4, 62.1 |

The p95 delay stayed at 335 ms on weak links and 70 ms between good ones.

| Attempt | Result |
|---|---|
| Profile-guided optimization | 2.6% in two paired runs; 3.21, 3.49, 3.35 against 3.13, 3.63, 3.01 on the quiet machine. Not worth a stale profile and slower builds. |
| Tick of 6 ms | 3.08, 3.13 against 3.13, 3.29, paired, for 1 to 3 ms more at the p99 of time inside the node. |
| Prefetching into L2 only | 3.49, 3.58 against 3.82, 3.36 |

### What is left

The goal of 3 µs is met on full workers at times, and missed on `node-cost.yaml`, whose nodes use half a core each. Across three sizes of that scenario the cost was about 2.8 µs a packet, plus 5% of a core for each node.
In the last profile, system calls for packets were 34%, AES-GCM 11%, thread switches 5%, prefetches 9% and the control loop 7%. No other function had 2%.

Two designs were estimated and not built. Holding a clean room's video before decryption, instead of after assembly, would touch each session once a
batch and save about 9%, but it delays every loss report by up to 20 ms. AES-GCM on 512-bit instructions would save about 7%, and means our own cryptographic assembly.

A lossy receiver still costs about 8 µs a packet, half of it in `sendmmsg`, because nearly every packet is a datagram of its own. Batching those would spend their
repair time and their scarce bits, so it happens only under overload.

## Time inside the node

The measure runs from the kernel's receive timestamp to the return of the `sendmmsg` that follows the packet's handler. That excludes batch and pacer waits with no
bookkeeping for each outgoing packet, and costs one clock reading a flush. The tail is the garbage collector: a mark phase takes 75 to 125 ms for 750 to 900 participants and competes with the workers for
their cores. A steady call allocates 2.3 KB a second, so collections are rare once the heap has stopped growing, about half a minute after the joins.

With 642 participants on two cores of a shared machine, the p99 was 32.1 and 10.1 ms when the heap could grow by 30% between collections, and 9.2 and 9.9 ms at 50%, which cost 3% more memory.
With 900 participants, 78% of the two cores, it was 52 to 63 ms in four runs: the node kept going in and out of shedding.
At 720, which is 80% of the default limit, it was 30, 80 and 47 ms on the idle machine at b11d7b4. The next step would be to keep frame buffers outside the collected heap, so that their growth starts no collection.

## Final runs

The table in results-7f5a4ee.md is of d7e27bc, before the heap's growth went from 30% to 50%. Its four further runs are three of 28 s at 84618a6 and one at b11d7b4, which had 4.35 µs. We do not know why that one was slow:
beside LiveKit, minutes earlier, the same binary had 3.8 to 4.1 µs, as 84618a6 had (3.7 to 4.2). One `paired-2-120` at b11d7b4 had 84% quality, 0.66% stall and 24 refusals.

One series of runs at c4702f1 had a contended host: its vCPUs waited 50 to 355 s a run, against under 3 s in most others. There `paired-2-120` cost 5.4 to 7.0 µs a packet and shed to 30 to 51% quality, with no violation,
and 642 participants on two cores had a p99 of 31 to 109 ms. Two cores hold 120 rooms only if they are really there.

## The real mix, with the fallback layer

The fallback stream and the beacon raised the packets of `peak.yaml` by about a fifth. Three alternating runs of 55 s gave 368, 298 and 370
participants a core at 7f5a4ee, and 197, 271 and 292 at ce59223; the host was contended in the runs with 298 and 197. System calls were half of
the profile in both, and no function of ours had 2%. So the lever is the number of segmented datagrams, which we counted in `sim`
(two seeds, sends a receiver and second):

| Change | Clean receivers | Lossy receivers |
|---|---|---|
| None | 171 and 120 | 281 and 246, of 375 and 329 packets |
| Batch a lossy sender's frames too, up to an age of 150 ms (kept) | 104 and 94 | the same |
| Also hold a lossy receiver's sharp frames for the next audio packet | | 278 and 243 |
| And send them largest first | | 274 and 241, with 2 more picture changes a minute |
| Or wake the pacer only every 8 or 12 ms | | 280 and 244; 281 and 243 |

The kept change costs clean receivers 4 ms of median display delay, and no stall. A lossy receiver's packets rarely merge because they are
paced at the link's rate and differ in size, and padding would take the link's scarce bits. A third of the receivers thus make over half of
the sends. At about 7 µs a send, the mix's 150 sends a second alone cap a core near 950 participants. The goal of 600 is not met.

### Third round: a flat profile

The variants ran at the same time, each as `load scenarios/peak.yaml --scale 0.2 --sfu-nodes 1 --no-faults --duration 34s`, which has 149 participants.
The machine was shared, with a load average of 22 to 99, and one binary gave from 189 to 306 participants a core. So only figures of one round compare.

| Participants a core, three rounds | | | | Packets a second |
|---|---|---|---|---|
| 7f5a4ee | 321 | 331 | 364 | 61,000 to 66,000 |
| 8879fd4, before these changes | 264 | 267 | 293 | 71,000 to 77,000 |
| With the kept changes | 273 | 272 | 294 | 71,000 to 77,000 |

Together they gain 0 to 3%, which is near the noise. A packet now costs 1 to 5% more than at the release, so the rest of the gap is the 16 to 19% more packets.

**Roofline.** The counts are from an instrumented node with 83 participants. The times are shares of a profile at 217 participants a core, which is 4.6 ms for a participant and second.

| For a participant and second | Count | Each | Share |
|---|---|---|---|
| `sendmmsg` messages, which carry 366 packets | 151 | 8.3 µs | 27%, of which 11 points are the receiver's stack on loopback |
| Received packets | 139 | 2.0 µs | 6% |
| SRTP operations | 505 | 0.65 µs | 7% |
| The media threads' sleeps and polls | | | 4% |
| Prefetch instructions | | | 8% |
| The control loop and the Go runtime, without a standby | | | 6% |
| The rest of forwarding, in which no function of ours has much over 1% | | | 41% |

The first four rows take 2.05 ms, and the goal of 600 allows 1.67 ms. Even with free forwarding logic, this machine would carry 490 participants a core in that round,
and about 690 in its fastest. The goal needs fewer datagrams: a clean receiver gets 109 a second and a lossy one 217, and 9 of each are beacons.

| Change | Participants a core, without | With | Outcome |
|---|---|---|---|
| Yield before each sleep, so that the runtime does not preempt a media thread every 10 ms | 214 | 217 | Kept. The share outside the media threads fell from 7.7 to 6.0%. |
| List the streams that have a queue, and prefetch less for paced receivers | 217; 182, 209 | 223; 189, 217 | Kept. In the last two pairs the build without it was of a later commit. |
| Send to unbatched receivers in groups of 16, or at the end of the pass | 223 | 222 | Kept for its profile only: `prefetchSends` fell from 5.0 to 4.4%. |
| Do not rank the only queued stream | | | Kept, and not measured alone. All ranking was 1%. |
| Batch covered frames up to an age of 250 ms (2d7384d) | 273, 272, 294 | 273, 278, 306 | Reverted. It saves 2% of the datagrams to clean receivers, and the worst 1% of stall read 2.98 against 2.84. |
| Fill threads to 70%, and split them at 85% | 189, 217 | 198, 238 | Rejected. The p99 inside the node rose from 25 and 10 ms to 40 and 12 ms. |
| Tick of 8 ms | 189, 217 | 201, 235 | Rejected. It adds 2 ms to the median. |
| Two workers instead of 32 | 189, 217 | 223, 224 | A setting; the first run shed a little load. Polling 32 sockets is 1.3% of the profile. |

We first believed that the age of 250 ms saved a fifth of the clean receivers' datagrams. The two counts had different shares of batched receivers, probably because
the single worker of the first was shedding, which batches lossy receivers too. A recount at a lower load corrected it.

A packet whose receiver waits for its group can leave one flush later than the time inside the node records, though still in the same pass.

The kept changes alter the order of packets, so we compared `sim scenarios/peak.yaml --scale 0.15 --duration 120s`, as means of seeds 901 to 906. Every promise held.

| | Stall, good and weak, % | Worst 1%, with its range | Quality, good and weak, % | p95 delay, good and weak, ms |
|---|---|---|---|---|
| Before | 0.15, 0.94 | 2.82 (2.39 to 4.08) | 94.8, 57.4 | 139, 294 |
| After | 0.15, 0.91 | 2.84 (2.28 to 3.22) | 94.8, 57.3 | 138, 294 |

### Fourth round: threads, ticks and collections

The round started at 13dbbf9. "Paired" runs ran at the same time on the shared machine, at a load average of 30 to 90, each as `load` with one node and 110 to 180 participants.
Runs of one round agree within about 4%. "Alternating" runs had an 8-core virtual machine to themselves, whose host still made one binary vary by 15%.

| Participants a core | 7f5a4ee | 13dbbf9 | After | Commit |
|---|---|---|---|---|
| `peak.yaml` at scale 0.6 on three nodes, alternating | 395, 419 | 341, 401 | 369, 374 | b2406be |
| `peak.yaml`, paired | 303, 236, 242, 225 | 249, 196, 204, 191 | 245, 213, 219, 191 | 5a0e872 |
| `peak.yaml` at scale 0.6 on one node of two cores, alternating | | 365, 386 | 341, 348 | abc4002 |
| `node-cost.yaml`, alternating | 447, 509 | 331, 409 | 353, 474 | b2406be |
| `node-cost.yaml`, paired | 391, 397 | 306, 313 | 327, 335 | 5a0e872 |
| `peak.yaml` at scale 0.6 on one node of two cores, alternating | 436, 449, 459 | 387, 385, 379 | 365, 364, 385 | e79761a |
| `node-cost.yaml`, alternating | 524, 498, 487 | | 412, 491, 407 | e79761a |

A lightly loaded node gained about 5%. A node that needs two threads anyway lost about as much, to the tick phases and the removed yield below.
The tick groups of e79761a recover 1.4 points, and leave that node 3% worse, with 1.6% more packets. **The goal of 600 is still missed, and clean rooms still cost about 15% more than at 7f5a4ee.**

#### What is sent

An instrumented build counted packets, and the `sendmmsg` messages that they start, for each receiver and second.

| Packets / messages | `node-cost.yaml` | `peak.yaml`, clean receiver | `peak.yaml`, lossy receiver |
|---|---|---|---|
| Sharp video | 393 / 58 | 331 / 73 | 114 / 88 |
| Fallback video | 0 | 35 / 8 | 84 / 71 |
| Audio, with resends | 50 / 4 | 48 / 14 | 51 / 43 |
| Retransmissions, duplicates and probes | 0 | 0 | 42 / 33 |
| Beacons | 10 / 10 | 10 / 10 | 10 / 8 |
| RTCP | 4 / 4 | 3 / 3 | 21 / 15 |
| STUN, the standbys' included | 1 / 1 | 3 / 3 | 3 / 3 |

On the mix, a participant also sends 112 RTP and 36 RTCP packets a second. One `sendmmsg` carries 26 messages and one `recvmmsg` 22, so the number of system calls
no longer matters. We found no kind of packet that serves nothing. A clean room gets no fallback stream once its joins are 5 s old, but beacons are an eighth of its messages.

#### Changes

| Change | Without | With | Outcome |
|---|---|---|---|
| Fill threads to 65% instead of 45%, balance them, and poll idle sockets every 20 ms | 243, 232, 213, 197 | 247, 242, 222, 220 | Kept. Polling fell from 1.8 to 0.8% of the profile. The p99 was the same in two pairs, and rose from 14 to 29 and from 10 to 16 ms in the others. |
| One delay spike makes an uplink unsteady for 1 s, not 30 s | 55% more messages for 30 s | The same for 3 s | Kept. Measured by stopping the generator once for 70 ms, which gave 72% of the tiles a fallback stream. |
| Ticks keep their phase | 4.2% of the profile in ticks | 7.0% | Kept for the tail; see below. |
| Up to 16 members of a room share a phase | 7.0% | 5.6% | Kept |
| The heap doubles between collections, and the frame pool keeps more | A collection every 43 s on clean links, and every 19 s on the mix | Every 81 s; one instead of two in 55 s | Kept, for 5 to 15% more memory |
| The yield through `go:linkname` | 221, 223, 238, 241, 226, 221 | 223, 227, 238, 239, 236, 222 | Removed in abc4002. With two media threads it gained 0 to 5% in nine pairs, 2.6% on average. We judged that too little for a private symbol of the runtime. |
| Profile-guided optimization, from a profile of real nodes | 223, 227, 238, 239, 236, 222 | 224, 226, 243, 247, 243, 230 | Rejected again |
| Batch lossy receivers too, with bursts of 24 ms | 171 messages; weak stall 0.97% | 169; 1.07% | Rejected. Stall is the mean of eight `sim` seeds. |
| 4 receive batches in a pass instead of 16, at the edge of overload | Quality 92 and 68% | 16 and 16% | Rejected. More than 16 was not tried. |

The change for delay spikes, with an earlier form of the tick phases, left `sim scenarios/peak.yaml --scale 0.15 --duration 120s` as it was, over seeds 1 to 8: weak stall 0.83% before and after,
good stall 0.13 and 0.14%, worst 1% 2.9 and 3.0%, weak quality 56.3 and 56.4%.

#### Time inside the node

The tick sets the trade-off with batching. These are four paired rounds of `peak.yaml`:

| Tick | Participants a core | Median, ms | p99, ms | Weak-link quality |
|---|---|---|---|---|
| 2 ms | 178, 197, 206, 195 | 1.4 to 1.8 | 13.6, 7.5, 5.5, 4.5 | 54.5% |
| **4 ms** | 195, 204, 218, 218 | 2.5 to 3.0 | 14.6, 9.6, 7.6, 5.9 | 54.6% |
| 8 ms | 225, 232, 241, 238 | 4.2 to 5.2 | 26.9, 12.8, 11.7, 10.5 | 52.0% |

The next runs alternated, as `taskset -c 2-7 steadycall load SCENARIO --sfu-nodes 1 --node-cores 0-1`. The node had no standby duty.

| Load | Use of the two cores | p99 at 13dbbf9, ms | After, ms |
|---|---|---|---|
| `node-cost.yaml --duration 110s`: 600 participants | 60% | 8.9 | 8.6 |
| `peak.yaml --scale 0.6 --duration 55s --no-faults` | 61 to 69% | 9.9, 12.5 | 9.8, 10.8 |
| The same for 32 s, at e79761a; 7f5a4ee had 5.7, 5.0 and 6.0 ms | 62% | 11.0, 10.1, 10.5 | 11.7, 10.7, 12.7 |
| `node-cost.yaml --scale 1.2`, 34 to 50 s: 720, which is 80% of the default limit | 70 to 75%, with some shedding | 61 | 11, 67, 76, 111 |

**The goal of 10 ms at 80% is missed.** A log of late packets for each half second showed two causes.

One collection marks for about 100 ms, during which the backlog grows to 90 to 150 ms. It makes 45,000 to 80,000 packets late, which is over 1% of a short run. The run with 11 ms had no collection.
We suspected write barriers and assists, but they were 0.3% of a profile with a collection every second. Locked media threads at nice -10 did not help either (61 ms): the mark then took 480 ms.
A participant allocates 6 KB a second on clean links without standbys, and about 20 KB on the mix with two, of which decoding replication is the largest part.

The other cause is passes of 15 to 20 ms. A late tick used to move its participant's phase, so ticks merged and never separated: in a test, one pause put all 40 at one instant.
With fixed phases, the late share between collections fell from about 2% to under 1%, in one run each at equal load. Long passes remain, and most of their time is spent on received packets.
We had expected the phases to be free, but merged ticks had shared their cache misses. In a short run with a collection, the p99 shows no gain from the phases.

### Fifth round: the machine, and what is left

Most figures are from otherwise idle virtual machines of 32 vCPUs, whose hosts had other tenants. Those that we checked were of AMD's family 25.
"Paired" runs ran at the same time, and their ratio repeats within about 1%. Alternating runs of one binary vary by 15%, and by 50% on a contended host.
The profiles are from a shared machine of family 26. **The goal of 600 is still missed, and most of the loss since 7f5a4ee remains.**

#### The run with 690 participants a core

These are single runs of `load scenarios/peak.yaml --seed 8302` at 1a6ebec, one after the other on one machine:

| Variant | Participants a core |
|---|---|
| 26 s, before and after the others | 327, 326 |
| Two workers instead of 32 | 334 |
| All processes on 12 vCPUs | 341 |
| The same for 300 s, as in that run | 360 |
| 26 s, with each node confined to two cores | 366 |

So neither the length of the run nor the worker count explains 690. That leaves the machine or its host; we did not reproduce the figure.
Hosts do differ that much in their caches. A dependent load from 256 KB took 5 ns, and after a sleep of 2 ms it took 12 to 21 ns on a quiet machine and 158 ns on the shared one.

#### Roofline

A C program that only calls `sendmmsg` on loopback needed 7.3 µs a message after a sleep and 5.3 µs warm, on the shared machine. The third round's 151 messages
a participant and second then take 0.8 to 1.1 ms, of the 3.8 ms that a node needed there. The node's sends are at that floor, with 25% of the profile.
Receiving (5%), SRTP (7%) and the tick's sleep (2%) bring it to 1.5 ms. The goal allows 1.67 ms, and forwarding and control take 2.3 ms more.
A node with 157 participants made 1,750 context switches a second, of which 250 a media thread are ticks. One with 19 participants used 0.11 cores.

#### Changes

| Change | Participants a core, without | With | Outcome |
|---|---|---|---|
| Idle workers (984f029), slabs (b859236) and fewer cache misses (1a6ebec), paired on `peak.yaml` | 336, 337, 318, 333, 322, 329 | 346, 349, 327, 339, 334, 339 | Kept |
| The same, with 660 on clean links on two cores | 517, 494, 508, 518, 492, 478 | 543, 505, 539, 535, 507, 500 | |
| The yield through `go:linkname`, paired | 332, 346, 336, 329, 336, 365 | 342, 362, 351, 337, 348, 378 | Restored. It gains 3.5%, and 1.5% on a busy machine. |
| `time.Sleep` instead of `sleepWithoutScheduler`, paired | The same | 313, 325, 316, 304, 312, 340 | Rejected. It loses 6 to 8%, or 1 to 4% on a busy machine, and adds 0.3 ms to the median. |
| `LockOSThread`, paired | 341, 335, 330, 335, 348, 362 | 346, 337, 327, 335, 349, 367 | Rejected. Pinning the thread gained nothing either, on a busy machine. |
| `GOMAXPROCS` of 3 instead of 33, paired | The same | 344, 336, 333, 336, 345, 366 | Rejected |
| Prefetch the forwarding code after each sleep, with 19 participants, once | 167 | 170 | Rejected |

The first three commits were timed only together. In the profile before them, the workers' commands, mostly probes, were about 1%, allocation 3%, and the source lines whose
misses they address about 3%. With them `sim scenarios/peak.yaml --scale 0.1 --duration 50s --seed 7101` wrote an identical report.
The price of slabs is that a worker keeps its peak number of frame buffers of up to 8 KB. Profile-guided optimization was not tried again.

| Participants a core | b12ecf3 | After | Commit |
|---|---|---|---|
| `peak.yaml --seed 7302 --scale 0.6 --sfu-nodes 3 --no-faults --duration 25s`, paired | 308, 308, 325, 326, 335, 335 | 315, 318, 335, 336, 347, 343 | 9c3d182 |
| `node-cost.yaml --seed 7302`, alternating; the last run's host was contended | 507, 545, 511 | 497, 531, 466 | 9c3d182 |
| `peak.yaml --seed 7301 --duration 55s`, alternating on a contended host | 293, 196, 232 | 204 (invalid: the generator fell behind), 230, 245 | 4f9c30c |
| `node-cost.yaml --seed 7301 --duration 36s`, on that host | 456, 341, 356 | 330, 354, 380 | 4f9c30c |

The mix gained 3%, where the rows above add up to 6.5%, and clean links show no gain. The same commits added parity packets and more evidence for beacons, whose cost we did not isolate.

#### Time inside the node

With slabs a participant is about 190 heap objects instead of 550. The last mark phase of the runs with 660 participants fell from 54 to 90 ms to 41 to 52 ms.
Their p99 was 10.0 to 13.1 ms before and 7.1 to 13.5 ms after, although no collection fell into the measured period. So collections are not the only cause of the tail.

At 720 participants on two cores, the host decides. A quiet one gave 10.9, 6.3 and 9.9 ms before the three commits, and 10.6, 7.2 and 54 ms after.
On the contended host the node shed load in every run, with 213, 102 and 100 ms at b12ecf3, and 152, 57 and 56 ms at 4f9c30c. **The goal of 10 ms is still missed.**
Never repacking the threads showed no clear gain: in the two pairs with almost no shedding, 7.9 and 16.6 ms became 10.5 and 11.8 ms.
