# Memory layout of forwarding

## Problem

A core carried about 300 participants of `peak.yaml`, and the goal is 400. The flat profile of [peak-mix-cost.md](peak-mix-cost.md) suggested cache misses.
**The goal is still missed.** The layout and prefetch changes below gain 2.9%, and profile-guided optimization (PGO) gains 4.6% more.
They leave the `sim` report of `peak.yaml --scale 0.1 --duration 60s --seed 7101` identical, so they cost no quality. [message-cost.md](message-cost.md) has the kernel's side.

## Method

The machines have no performance counters.

- **Paired:** eight runs of `load` at once on an idle virtual machine of 32 vCPUs, each with one node on four of them, in six rounds with rotated cores. One build varies by about 1.5% within a round.
- **Switched:** an experimental build chose each variant at random in every pass, and logged the pass's thread CPU time and its numbers of packets and messages. A regression on those numbers removes
  the load. 236,000 passes on the idle machine resolved 0.06% of a pass for 20 switches at once; four unused switches read -0.05 to +0.05%. It sees no effect that lasts into the next pass.

`perf` at 4 kHz itself costs a node 15% in these machines, so profiled runs compare only with each other.

## Where the time goes

At f1522e6c, with three nodes on a shared machine:

| Part | Share |
|---|---|
| Kernel, mostly `sendmmsg` and `recvmmsg` | 39% |
| SRTP | 7% |
| Prefetch instructions | 7.5% |
| `egress` | 12% |
| `ingest`, `assembly` and `frames` | 6% |
| `transmit`, `bwe`, `twcc` and `pacer` | 5.5% |
| `worker` and `forwarder` | 4% |
| The runtime, the mesh, the control loop and the rest | 19% |

| For a participant and second | Figure | Source |
|---|---|---|
| Instructions of forwarding, without SRTP | About 2.2 million | Cachegrind on `sim`; packages that the clients share are estimated |
| Their time | About 1.4 ms, or under 0.5 instructions a cycle | The profile |
| Distinct cache lines prefetched, at 6 to 10 ns each in a C program | At least 23,000, in 7,300 calls | An instrumented node, which shed some video |
| Calls of `downlink.sendPackets`, and those that send | 160 and 93 | Another instrumented node |
| Live heap | 570 KB: frame buffers 255, video slots 57, frames 51 | A heap profile |

So forwarding does wait, but not because of the 1.25 MB: a pass reads only a small part of that. A worker's passes touch at least 900 KB of state each, with 150 participants, besides payloads, the kernel's memory and over 200 KB of code.
The second-level cache has 512 KB or 1 MB, so little of a session's state lasts until its next packet. Without any prefetching a core carried 10% fewer participants.

## Changes

| Change | Gain alone | Outcome |
|---|---|---|
| Order the fields of tiles, tracks, links, frames and estimators by use; prefetch only those; share the feedback's results among receivers (7618ad48) | 0.6 to 5.4%, mean 2.7%, paired | Kept |
| Prefetch for 11, 7 or 4 received messages at a time instead of 32 | 1.1, 1.3 and 1.3% of a pass, switched | Kept, with 8. The sends of a batch evicted what was prefetched for its end. |
| A pipeline that prefetches one stage for each of the next eight packets | 1.8 ± 0.6% of a pass, where groups of 8 gained 2.4%, switched on a busy machine | Rejected. "Prefetch in a pipeline that advances with each packet" has it. |
| Prefetch sends for 6 receivers at a time instead of 16 | 0.3%, switched | Kept |
| No estimator prefetch for a lone RTCP report, and fewer records for feedback | 0.2 and 0.1%, switched | Kept |
| Prefetch the frames of due repairs and parity, unused frames, due timers, and a sender's state for an allocation | -0.25 to +0.05% each, switched | Removed again in ff2454ea |
| Prefetch a receiver's send state at the offer of a frame | -0.4%, switched | Rejected |
| `PREFETCHW`, or `PREFETCHT1` | 0.0%, switched; 0.6%, paired | Rejected |
| Prefetch the 3,500 hottest lines of code at the start of a pass | -6.5 and -0.3%, switched on a busy machine | Rejected |
| Allocate a slot's history at its first packet, and buffers from 128 bytes | 5% of the memory, paired with the other changes | Kept |
| Rank no lone tile, and read no state for a refused frame | Not measured alone | Kept |
| PGO, from a profile of three real nodes at seed 5 | 1.9 to 7.2%, mean 4.6%, paired | Kept |

The kept changes together, on seeds 9101 to 9106, which tuned nothing. Every run lasted 25 s on one node, held every promise and shed no load. Figures are participants a core.

| Load | 717a09da | With the changes | And PGO |
|---|---|---|---|
| `peak.yaml --scale 0.2`, means of two or three runs | 339, 284, 296, 340, 365, 292 | 346, 293, 305, 351, 373, 301 | 359, 314, 320, 358, 392, 316 |
| A town hall of 150 with 8 cameras and a screen | 369, 362, 382, 402, 407, 380 | 384, 358, 384, 400, 410, 415 | 381, 381, 397, 419, 412, 429 |
| `peak.yaml --scale 0.6 --no-video` | 1283, 1283, 1332, 1340, 1413, 1283 | 1357, 1364, 1345, 1363, 1422, 1355 | Not run |
| `node-cost.yaml --scale 0.3` | 463, 469, 449, 476, 485, 453 | 460, 469, 471, 468, 489, 472 | Not run |

The p99 inside the node stayed within its noise. In the town hall, groups of 16 receivers gave 366, 357, 383, 393, 397 and 401. These nodes had no standbys, which cost about a tenth more.

**PGO** had been rejected three times, at 0 to 2.6% ([media-cost.md](media-cost.md)). We do not know why it gains more now; the compiler, the profile and the hosts all differ.
It costs a second compilation of every dependency, so CI uses it only in the stages that run the program. The profile is from 7618ad48 and will age. Its paths are reduced to file names, which the compiler does not read.

## Wrong guesses

- **That each removed miss adds up.** The gains alone sum to about 5%, and together they are 2.9%. Most new prefetches cost what they saved, at about 0.3% for each 1,000 lines.
- **That the sleep between passes empties the cache.** It does on a busy host: a dependent load from 256 KB took 4 ns, and 96 ns after a sleep. But spinning instead of sleeping shortened a pass by only 9 and 11%. The pass evicts its own state.
- **That work could be done once for a frame.** Assembly, references, packet boundaries and the payload are already shared. What remains differs for each receiver: sequence numbers, timestamps, the estimate extension, the budgets and the key.
  All of `buildVideoHeader` is under 1% of the profile.
- **That idle state is visited.** All ticks together are 6%, and an unpublished track now costs a tick four lines. A quarter of the scheduled sends find the pacer blocked, which we estimate at 0.6%. Neither was restructured.

## What stands in the way

400 participants allow 2.5 ms for each and second. The kernel and SRTP take about 1.5 ms and the control plane 0.4 ms, so forwarding would have to fall from 1.3 to 0.6 ms.
Its cost follows the number of visits to a receiver, and lossy receivers make over half of those, because they cannot wait for a batch without more stall.
Even with one room in `sim`, whose state is a fourteenth as large, the forwarding packages took 0.72 ms against 1.22 ms in a real node. That run shared its cache with the clients and the checker,
so it bounds the gain of a better layout only roughly. Not tried: deferring a batched receiver's offers until its batch leaves, estimated at under 1%.
