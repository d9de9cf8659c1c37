# A worker that is out of CPU

## Problem

A node slightly over its capacity collapsed and stayed so. One core with 492 participants had 40% stall, 7.7% audio loss and 14% quality.
An egress governor had made that worse, and a single switch that halved the frame rate did not save enough ([media-cost.md](media-cost.md)).

Unless stated otherwise, figures are single runs of `bench/capacity/run.sh` on one core of a machine that had other load. They show directions;
[docs/results.md](../docs/results.md#cost) has the repeated ones.

## Causes

Each of these made a short overload sustain itself.

| The node's own | was read as | which caused | Fix |
|---|---|---|---|
| Long pass | A queue on every downlink | Lower estimates, and no batching | The send time is the clock at the latest `sendmmsg` |
| Socket overflow | Loss on every uplink | FEC from the senders, and no batching | A gap before a packet that waited 40 ms is no loss |
| Backlog | Late frames | No batching | A receiver that sheds is always batched |
| Switch to a lower layer | | A replay of up to 96 KB of cached frames for each tile | A receiver that sheds waits for a keyframe |

## Steps

Cost follows datagrams. A participant with five tiles at 360p causes 550 packets a second, and at 180p and 7.5 frames a second still about 170,
which cost about half as much: audio, feedback and the lowest layer's uplink remain. So shedding reaches about twice the capacity before tiles must pause.

The level is fractional, and each room has an offset. So the load changes smoothly, no two receivers differ by more than one step, and the members
of a small room leave a layer together, which lets their senders stop it.

## The controller

| Version | Result |
|---|---|
| Raw utilization of 100 ms, full rate at any backlog (a1cb250) | 360 participants, at 70% utilization: 7.7% stall and 68% quality. Every few seconds the level jumped by 2 to 6. |
| Smoothed utilization, a rate that grows with the backlog's age, and cheaper collections (660f858) | 0.24% stall and 99% quality. The runs also include an unrelated gain in the cost of a packet. |

The jumps were garbage collections. A mark phase took 100 to 215 ms, in which the worker had a quarter to half of its core, and the socket buffer
holds about 110 ms. Each receiver's packet history held 1,024 pointers to frames; with indexes instead, a mark took 55 to 80 ms.

Our first runs pinned a node after its start. It kept the generator's `GOMAXPROCS`, and its collector ran six threads on one core. `load --node-cores` replaced that.

Not built: a lower priority for every thread but the workers, which would also delay heartbeats; a lower frame rate at the senders, which needs
a protocol change for an estimated tenth of the remaining cost; and dropping frames by each packet's own wait, which saves too little to prevent an overflow.

## Takeover

Two nodes of two cores, one of them killed; three runs each on a quiet machine.

| Version | Participants after it | Stall | Audio loss | Rejoins | Violations of promise 3 |
|---|---|---|---|---|---|
| Feedback only (1ba5d6d) | 1,440 | 4.4 to 15% | 0.9 to 4.2% | 0 to 264 | 0 to 17 |
| The level rises in advance, and collections pause for 4 s (5a8ea2f) | 1,440 | 1.4 to 2.2% | 0.4 to 0.7% | 0 | 0 |
| The same | 2,010 | 24 to 50% | 1.0 to 5.6% | 0 to 70 | 0 to 181 |
| Overflow is no loss (ac794c8) | 1,750 | 7 to 31% | 1.3 to 3.4% | 0 | 0 to 18 |
| The wait before pausing, described next (eef1b75) | 1,790 | 2.8 to 18% | 0.7 to 2.2% | 0 to 20 | 0 |

In the fourth row the steady load fitted at step 5. But the backlog of the first two seconds drove the level on to the steps that pause tiles, which saved
little and cost a keyframe each. Now the level waits 3 s before those steps, unneeded layers stop at once, and NACKs wait for the tick. On one core that
shortened the backlog from 2.1 to 0.5 s.

Twice the capacity is therefore survived, but not smoothly. Even at step 5 the worker is then 70 to 85% busy, so any collection overflows its socket.

## Recovery

660 participants on one core, of whom 420 leave within 3 s: the level was 0 again 3 to 4 s after the last had left, in both of two runs.

Near capacity a collection still starts some shedding: 900 participants on two cores had 81 to 93% quality in four runs. We tried letting the
frame-rate steps fall at a fixed 2 a second, since they cost no keyframe. Two pairs on one core gave 55% and 89% quality against 92% and 89%, so it was not kept.

## A burst of joins

504 joins with cameras in 1 s, beside 396 participants on two cores. Offers, handshakes and collections run on other threads of the same cores.

| Version | Stall of the running calls | Their quality |
|---|---|---|
| Shedding only, three runs | 1.4 to 2.6% | 68 to 77% |
| Newcomers start on the lowest layer; half the size on one core | 0.77% | 75% |
| And first sessions are paced, with collections paused; the same size | 0.07% | 88% |
| The same at full size, three runs | 0.06% | 99% |

The newcomers pay: the last of them has video after 2.3 s instead of 1.5 s. We did not pace the handshake in the worker, because the client's
watchdog already runs then. The slow start also lowers the quality of a steep ramp: 120 rooms that join a node within 8 s had 92 to 94% over 28 s, instead of 98%.
