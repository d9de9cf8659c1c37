# Assigning sessions to workers

## Problem

A room went to the worker that a hash of its name selected, and ran there alone. So one worker saturated before its node, and a room could
use one core: the all-hands sat at that limit, and a room of 1,000 had 99% stall. Admission counted the whole node and refused neither.

## Options for a large room

| Option | Verdict |
|---|---|
| Share a room's state between threads, with locks | Not built. It ends the deterministic simulation, and puts contended cache lines on the packet path. |
| Hand only encryption and sending to other threads | Not built. They are about 45% of the cost, so a room would stop at under twice the size. |
| Relay assembled, immutable frames | Designed, not built. A tile also reads its track's layer state, the assembler's pending keyframe and the sender's clocks, and frames are recycled. All of that would have needed a second, shared representation. |
| Relay decrypted packets, and assemble them again in each partition | Chosen (ba17d06). |

A partition is an ordinary `forwarder.Room`, and a remote sender is a `Participant` that is never connected. Tiles, pacers, repair and audio slots
did not change. The price is that each partition repeats the assembly. In a profile of 500 receivers on two workers, all work on relayed and local
uplink packets other than the fan-out was about 1%, and the 50 ms scan of demand 1.7%.

A sender is relayed only while it is among the eight loudest or is shown in another partition, and for 5 s after. Relaying every camera would keep
all cached chains warm, but its memory is senders times workers. The first tile of a camera in a partition therefore needs a keyframe.

Demand travels as state, not as events: each partition sends its whole list when it changes. A partition that is new, or that a takeover promotes a
moment late, asks for nothing; the others repeat their state on its first batch.

In `sim`, 40 s of `all-hands.yaml` on one worker and on four:

| Seed | Stall, one and four | Audio loss | Quality | Keyframes a sender minute |
|---|---|---|---|---|
| 4 | 3.02%, 3.30% | 0.31%, 0.51% | 49.2%, 49.8% | 19.8, 21.2 |
| 11 | 0.40%, 0.41% | 0.00%, 0.00% | 52.9%, 52.9% | 18.7, 17.8 |
| 12 | 0.51%, 0.56% | 0.01%, 0.01% | 45.9%, 46.8% | 18.1, 18.1 |

## Assignment

The score of a worker is its sessions, expected ones included, plus its measured CPU. Counts alone ignore that calls differ in cost, and CPU alone
lags a surge by seconds. Sessions never move, so the score can only steer new ones.

The hash also routed a first STUN request, as a prefix of the ICE username. An owner and its standbys now assign differently, so a table of usernames
replaced it. Two overlapping tenures of a room share usernames and addresses, so they keep a member on the same worker.

The simulator's threads own the clients of some rooms together with one worker of each node. Free assignment would send datagrams between threads,
with a second barrier for each window and a copy of each packet. It gives a partition up to four workers instead, among which the production code
chooses. Assignment among more workers is tested with the control plane's model of workers, and in `load`.

## What was quadratic

| Cost | Fix |
|---|---|
| Each receiver that waited for a keyframe made its track read every tile, at each allocation | A need that cannot be served yet waits for the track's tick |
| Each open microphone was compared with the slots of every receiver | Only the eight loudest are offered |
| A join is announced to every member | Remains. The p99 acknowledgement in a room of 1,000 was 216 to 288 ms, against 190 ms in small rooms. |

We found the first two by reading, and did not measure them apart.

## Two wrong readings

**A room of 1,000 had 60% quality on real sockets and 95% in `sim`.** We suspected the relay. A timeline showed that the senders' top layer was off,
because their uplinks seemed to queue. The generator had put each sender on a thread with hundreds of receivers, which all get a frame at the same
instant. With the cameras on a thread of their own (cd6bfa6), quality was 97 to 99%.

**Eight cores gave 72% of linear scaling** (421 to 424 participants a core against 546 to 640, at 330 a core). The generator then takes 14 more cores
of the same machine, and the cost of a cache miss rises. The control is eight unrelated one-core nodes at the same time. At 300 a core they
carried 495 to 573, and one node of eight cores 508 to 539.
A later series of runs (eef1b75) gave 503 to 538 against 584 to 719 for one core on an idle machine, which is 73%. We did not separate
the causes in the machine, such as shared caches and sibling threads.

## Where the published figures come from

The benchmark machine was not free for long enough to repeat every experiment on the last commit.

| Commit | Experiments |
|---|---|
| 660f858 | `audience-4-111-9`. It predates a gain in the cost of a packet, so the room of 1,000 may be less far ahead. On this commit that room cost 614 to 676 a core, at 60% quality. |
| 1ba5d6d | `audience-4-1-1000`, `separate-8-400` |
| 61fd734 | `all-hands` |
| ac794c8 | `paired-2-120`, `join-burst` |
| eef1b75 | `single-1-50`, `single-8-400`, `takeover-2-98`, `takeover-2-150` |
