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

The table in docs/performance.md is of d7e27bc, before the heap's growth went from 30% to 50%. Its four further runs are three of 28 s at 84618a6 and one at b11d7b4, which had 4.35 µs. We do not know why that one was slow:
beside LiveKit, minutes earlier, the same binary had 3.8 to 4.1 µs, as 84618a6 had (3.7 to 4.2). One `paired-2-120` at b11d7b4 had 84% quality, 0.66% stall and 24 refusals.

One session at c4702f1 had a contended host: its vCPUs waited 50 to 355 s a run, against under 3 s in most others. There `paired-2-120` cost 5.4 to 7.0 µs a packet and shed to 30 to 51% quality, with no violation,
and 642 participants on two cores had a p99 of 31 to 109 ms. Two cores hold 120 rooms only if they are really there.
