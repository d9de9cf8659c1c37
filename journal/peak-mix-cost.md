# The cost of the peak mix

## Problem

A core carried about 295 participants of `peak.yaml`, and the goal is 480. **It is still missed: the changes below gain 5 to 9%.**
[media-cost.md](media-cost.md) has the earlier rounds, and [message-cost.md](message-cost.md) a later one. The tables that docs/performance.md has dropped are in that page at ed375955.

## Method

The virtual machines have no performance counters, and one binary varies by 20% between runs. So variants ran in one of three ways:

- **Switched:** one node with 149 participants turned a change on and off every 310 ms, on a busy machine. That resolves about 1.5%.
- **Side by side:** two builds shared one core of a busy machine, with about 80 participants each.
- **Paired:** four variants ran at once on an otherwise idle machine, on eight cores each, in three rounds with rotated cores.

## Profile

| Part | Share |
|---|---|
| `sendmmsg`, at about 5.5 µs a message | 24 to 25% |
| `recvmmsg` | 6% |
| SRTP | 8% |
| Prefetch instructions, of which no call site has 0.5% | 7% |
| Sleeps, polls and the Go scheduler | 8% |
| The control loop with standbys, estimated from a run without video | 8% |
| Forwarding, in which no source line has 0.7% | The rest |

480 participants allow 2.1 ms for each and second. The first three rows take 1.3 ms, and the others 2.1 ms.

A participant is sent 177 messages a second: about 125 on a clean link and 255 on a lossy one. Four fifths of a lossy receiver's messages are its first in that flush, so
padding cannot merge them. Two fifths of a clean receiver's messages start because the previous one has another segment size.

## Changes

| Change | Gain alone | Outcome |
|---|---|---|
| Restart the time slice before each sleep, through `runtime.goyield` | 2.1%, switched | Kept |
| Fill a thread to 65%, and split it at 85% | Not measured alone; the remainder of the sum below | Kept |
| List the streams that have a queue | None in participants, 2% a packet, side by side | Kept, since a choice no longer reads every tile |
| Run the due ticks together, with staged prefetching | Not measured alone | Kept |
| Prefetch slots for feedback, and read fewer frames in the search for a duplicate | 0.7%, side by side | Kept |
| All of these, paired | 253, 298, 293 to 276, 313, 315 participants a core | |
| Defer the sends of unbatched receivers to the end of the pass | -0.1%, switched | Rejected |
| Handle each batch in the order RTCP, video, audio | -1.7%, switched | Rejected |
| A send queue of 256 KiB | 1.3%, switched | Rejected: within the noise, and it delays the first datagram |

We expected the fixes of single cache misses to add up to 6%, which was their share of the profile. They gained 1%, since the time moved to other loads.
The two reorderings tested whether the instruction cache is the limit, and gave no sign of that.

On eight `sim` seeds (`--scale 0.12 --duration 70s`), the forwarder's changes with an earlier form of the tick phases left weak links at 0.72% stall (0.73% before), 0.50% audio loss (0.50%)
and 56.0% quality (56.2%). In the paired runs weak-link quality was 55.3% with and without them.

## A longer tick costs quality

`sim` has no tick, so an experimental build gave it one. Its figures are means of eight seeds without faults.

| Tick | Participants a core, paired | p99 in the node, ms | Weak-link quality, paired | In `sim` | Weak-link stall in `sim` |
|---|---|---|---|---|---|
| None | | | | 56.4% | 0.72% |
| **4 ms** | 276, 313, 315 | 7.5, 6.0, 5.9 | 55.3% | 57.0% | 0.74% |
| 6 ms | 288, 328, 319 | 9.0, 7.9, 8.0 | 53.1% | 55.1% | 0.76% |
| 8 ms | 297, 328, 327 | 10.8, 10.0, 10.2 | 51.5% | 53.5% | 0.78% |

We blamed the pacer's short queue on lossy links, but 4 ms more of it recovered only 0.3 points at 8 ms. The cause is unknown.
A tick that grows with the load was not built: a saturated worker does not sleep anyway, and a busy one has no room for more delay.

## Tick phases

A late tick moves its participant's phase, so a worker's ticks merge into bursts. Paired, on two nodes of one core each:

| Use of the core | Variant | p99 in the node, ms | Shedding level | Participants a core |
|---|---|---|---|---|
| About 65% | **Moving phases** | 12.1, 5.9, 5.9 | 0 | 311, 336, 352 |
| | The same with `GOGC=off` | 9.3, 5.7, 5.5 | 0 | 312, 337, 350 |
| | Fixed phases | 9.4, 5.7, 5.5 | 0 | 308, 338, 343 |
| Over 90% | **Moving phases** | 110, 96, 99 | 0.86, 0.72, 0.42 | |
| | The same with `GOGC=off` | 93, 31, 66 | 0.82, 0.27, 0.35 | |
| | Fixed phases | 37, 60, 49 | 0.13, 0.38, 0.27 | |

Fixed phases were reverted ("Keep the phase of a late tick" in the history). With them `TestSuddenOverloadOfEveryNodeCostsNoAudio` lost 1.2% of the audio instead of 0.4%.
We blamed the extra ticks of an overloaded worker, but skipping a tick within 30 ms of a late one, as in the table, still lost 1.1% instead of 0.7%. The cause was not traced.
One phase for a whole room gained nothing.

A participant allocates 18 KB a second with two standbys. No site has over 12% of that, so collections were left alone.

## Clients that vanish

With the generator stopped, three nodes sent each client about 150 STUN checks a second until consent expired. A node that hears no client checks them all every 500 ms,
as do its standbys, and each such request renewed a second of retries at 20 ms. After 2 s of a client's silence the owner now retries at 40 ms and a standby at 200 ms,
which is 38 checks a second. The owner stays under the 50 ms by which a standby's responses must precede its own, or a returning network would cause takeovers.

## What is left

Fewer messages to lossy receivers cost stall in every form tried. Merging a beacon with the RTCP of its tick would save 3% of the messages, and under 1% of the CPU.
A join still costs the nodes 4 to 7 ms; nothing was tried beyond [join-cost.md](join-cost.md).
