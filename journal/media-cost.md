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
