# The cost of messages, system calls and wake-ups

## Problem

A core carried about 300 participants of `peak.yaml`, and the goal is 400. [peak-mix-cost.md](peak-mix-cost.md) left the question whether messages can be merged or dropped.
**They hardly can: the changes below gain 2.2% on that scenario, and about 1% more on some kernels.** The larger gains are in the mesh, and show only among hundreds of nodes.

## Census

An instrumented build of f1522e6c logged every datagram and message for 8 s of `load scenarios/peak.yaml --scale 0.4 --sfu-nodes 3 --no-faults`: 200 good and 107 weak links.
A *message* is one entry of `sendmmsg`, which may hold several datagrams. The CPU shares are from `perf` on the same scenario, at 3.2 ms for each participant and second.

| Sent, a participant and second | Good link: datagrams × bytes | Messages | Weak link: datagrams × bytes | Messages | Own code and SRTP | Kernel, by messages |
|---|---|---|---|---|---|---|
| Video | 350 × 752 | 73 | 189 × 522 | 148 | 8.7% | 16.6% |
| Audio | 45 × 121 | 13 | 52 × 205 | 44 | 1.8% | 4.0% |
| Retransmissions, duplicates and probes | 0 | 0 | 43 × 420 | 33 | 2.0% | 1.9% |
| Parity | 0 | 0 | 12 × 263 | 12 | 1.7% | 0.7% |
| Beacons | 9 × 60 | 9 | 9 × 61 | 5 | 1.4%, and 1.1% for the proofs | 1.3% |
| RTCP | 5 × 158 | 4 | 29 × 63 | 21 | 1.1% | 1.7% |
| STUN, with the standbys' | 2 × 100 | 2 | 2 × 100 | 2 | 1.1% | 0.3% |
| All | 412 | 101 | 336 | 264 | | 26% |

Video's 8.7% is only the sending of a packet. Choosing it, assembling frames and prefetching are most of the remaining CPU.

| Received, a participant and second | Good link | Weak link |
|---|---|---|
| Video, with retransmissions | 105 × 796 | 73 × 617 |
| Audio | 14 × 186 | 13 × 184 |
| RTCP, which takes 4.8% to handle | 30 × 59 | 42 × 51 |
| STUN | 2 × 75 | 2 × 75 |

`recvmmsg` takes 5%. A node with 102 participants and 5 workers made 1,100 calls of `sendmmsg` a second, 910 of `recvmmsg` and 225 passes.

| Control, a node and second | Count | CPU |
|---|---|---|
| Passes of the control loop, and those that a worker's event woke | 230, 142 | 3.7% in the Go scheduler and its monitor thread |
| Worker events: probe replies, replicas, others | 100, 64, 36 | 0.8% |
| Proofs for the beacon | 400 | 1.1% |
| Replication messages, of 1.8 members and 1.7 KB | 45 each way | 1.1% in gob |
| Heartbeats and replies; deliveries to gateways | 90 each way; 41 | 1% in gob |
| TCP writes and reads | 123, 89 | 1.7% |
| Collections | | 1% |

With at most two datagrams in a message, a node sent about 118 more messages for each participant and second, and needed 0.4 ms more. So a message costs 3.4 µs even when
its route and its socket are in the cache, and ten messages are 1.1% of the CPU.

## Merging messages: the limit

A message holds datagrams of one size, and one smaller at its end. We replayed the log under other rules, within each pass:

| Rule | Messages a participant and second | Its price |
|---|---|---|
| As it was | 156 | |
| No flush within a pass | 154 | Built in part; see below |
| And RTCP and STUN fill the free ends of messages | 151 | A second kind of send, for 0.3% |
| And beacons and audio too | 146 | Reorders packets that transport feedback covers, which reads as loss |
| Any order | 136 | The same, or a weak link's urgent packets wait behind large ones |
| No flush within a pass, and up to 128 bytes of padding on weak links too | 150 | The link's scarce bits |
| Unlimited padding | 97 | About a quarter more egress, by estimate |

Every order within a pass is thus worth at most 2.2%, and none was built. The 97 are the passes in which a receiver gets anything: 65 a second on a good link, where
audio alone needs 44, and 158 on a weak one. Only a delay lowers them.

## Changes

"Paired" variants ran at the same time on an otherwise idle machine of 32 vCPUs (AMD family 25), each as `load scenarios/peak.yaml --scale 0.27 --sfu-nodes 2 --no-faults --duration 42s`,
on seeds 8201 to 8208. All but the last row were one binary with a switch. Every promise held.

| Variant | Participants a core | Gain | Context switches a node and second |
|---|---|---|---|
| 11c7e332 | 253, 293, 304, 277, 240, 307, 315, 288 | | 780 |
| The same again | 252, 295, 304, 276, 240, 306, 317, 287 | 0.0% | 787 |
| Only the last probe reply wakes the control loop, and routine replicas wait for its tick | 257, 299, 311, 281, 242, 309, 324, 291 | 1.6% | 639 |
| A send queue of 128 KiB instead of 64 | 255, 297, 305, 282, 243, 309, 318, 288 | 0.9% | 781 |
| Both, with parity without tables and the SRTP state in one object | 259, 300, 313, 282, 245, 311, 322, 294 | 2.2% | 634 |

Weak links had 1.09% stall before and 1.08% after, 0.53 and 0.56% audio loss, and 56.8 and 56.6% quality. The second of the equal variants had 1.08%, 0.55% and 56.6%. The median time in the node
did not change, and with all changes its p99 rose by at most 0.1 ms. A routine replica now reaches the control loop up to 50 ms later; it then waits up to a second for its room's message, as before.

Failover was compared only on a busy machine, side by side, with three crashes a run. In the one valid pair the audio gap was 372 ms at the median and 574 ms at p99 before, and 404 and 583 ms after.
Two pairs whose generators fell behind had 444 and 593 against 431 and 564 ms, and 504 and 671 against 493 and 691 ms. That shows no change, and could not show a small one.

The changes to parity and SRTP are below this method's resolution, since two builds differ by about 1% through the layout of their code alone. We learned that from
a variant which gained 1.3% on a kernel that had refused its only change. They stay because they remove a 64 KiB table and a dependent load.

**Machine code on huge pages** (`MADV_COLLAPSE`) needs a kernel that does that for files, which the idle machine's Linux 6.18 did not. On a busy machine with Linux 7.3, two copies of one binary shared two cores
on `node-cost.yaml --scale 0.15`. They carried 340, 330, 348, 353, 340, 355, 314, 349, 297 and 301 participants a core without it, and 344, 352, 359, 354, 356, 357, 316, 340, 347 and 315 with it.
The median gain is 2%, and four comparable pairs on `peak.yaml` gave 0.7% a packet, so we count 1%. Copying the code to anonymous huge pages would work on any kernel, and would hide its symbols from profilers.

| Tried and dropped | Result |
|---|---|
| Rooms on one worker instead of at least four | 273 against 273 participants a core at light load. With more, the worker shed video while others were idle. |
| A send queue of 256 KiB, and one of 32 KiB | 1.4% less and 1.6% more CPU than with 64 KiB. The first delays a pass's first datagram by up to the whole pass. |
| One flush for all workers of a thread | 0.7% more CPU |
| Prefetching the send queue, the receive buffers, or the frames of a parity packet | 0.2% less, 0.7% more and 0.3% more |
| No send attempt, or no prefetch, for an RTCP packet with only a report | 0.2% and 0.1% more |
| A weak link's due video before its audio | 1.4% fewer messages, and 0.1% less CPU |

From the second row on, each pass of a node chose its variants at random, on a busy machine, and 18,300 passes were compared by their thread's CPU time. Switches without effect read 0.7% and -0.3%.

## The mesh among 400 nodes

The profiles of the run with 400 nodes showed two costs that five nodes do not have.

**Type descriptions.** gob describes every type that a value could contain, and the receiver compiles a decoder for each, on every connection. An envelope can contain every message.
Now each field that is set is a gob value of its own, behind its name, so a later release's fields are still skipped.

| A new connection | Before | After |
|---|---|---|
| Bytes of the first heartbeat | 20,150 | 172 |
| A `Query` and its answer, over a round trip of 100 ms | 532 to 546 ms | 309 to 321 ms |
| CPU to encode and decode the first heartbeat, on a busy machine | 3.4 ms | 0.07 ms |
| Heap at each end, after a heartbeat and its reply | 316 KB | 59 KB |

The descriptions exceeded TCP's initial window in each direction, so a lookup in another region took five round trips instead of three. The times are eight connections each, through a TUN device with a delay.
The largest first message is now a `Replication`, at 10.7 KB, and a test keeps each under the window. The cost of later messages did not change measurably.

**Lookups by address.** `View.GetNode` built the record's key, from a SHA-256 digest and `Sprintf`, and `HasLostZone` called it a quadratic number of times for each section's tick. After the loss of a region
those lookups were 11% of the nodes' CPU, and 11% of the gateways'. They now read a map. That run was not repeated for this change.

## What stands in the way

| Cost | Share | Why it stays |
|---|---|---|
| `sendmmsg` and `recvmmsg` | 31% | The table above. Two fifths of the sending is the receiver's stack, which loopback charges to the node. |
| AES-GCM | 5% | The standard library uses 128-bit instructions. Wider ones might save 3%, and would be our own cryptographic assembly. |
| The media thread's 250 sleeps a second | 2 to 3% | That is the tick. |
| The control loop's remaining wake-ups | About 2.5% | Heartbeats, and events that a client waits for |
| gob | 2% | Sending only a member's changed parts would save about 0.5%, and a standby could then miss a change. We know no faster library that skips unknown fields without a tag on each. |
| Probing and polling 28 idle workers | About 1.5% | Only a node that leaves most of its cores idle pays it. |
