> Commit a0b6490 has the code of the passages that it added to this entry ("A later count").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/join-cost.md` shows the passages.

# The CPU cost of a join

## Problem

A join with media should cost the nodes at most 2 ms of CPU, and an idle node under 1% of a core. They were 9 ms (with the leave) and 1.2%.
**The join goal is still missed, at 6 to 7 ms.** The idle goal is met.

## Method

`perf record` on every process, and the difference between the profiles of `churn.yaml` and `steady.yaml`. Later `BenchmarkJoinCost`, which
separates the join from the leave. All on four cores of a machine that ran other work, so only alternating runs compare.

At 94b16c8 a join and a leave took 10.3 ms, and nothing dominated: garbage collection and allocation 3 ms, the Go scheduler 1.4, reading and writing
cluster messages 2.2, DTLS 1.1, two store calls 1.0. We had expected the 80 KB of offers to matter most. They were about 0.6 ms.

## Changes

They were measured together, 10.3 to 6.2 ms (8899ca0), while the heap also moved to huge pages. Each one's gain is that of its own part of the profile.

| Change | Part of the profile | Before | After |
|---|---|---|---|
| The heap grows by at least 32 MB between collections. At 30% of a small heap, a node collected many times a second. | Marking | 1.53 ms | 0.20 ms |
| The goroutine that reads a cluster message runs the control loop and writes the replies. Before, a message woke three threads. | Scheduler | 1.35 | 0.93 |
| Socket calls bypass the scheduler, so they do not wake its monitor thread | Monitor's sleeps | 0.20 | 0.09 |
| Fixed gRPC windows, in place of a ping and a window update for each request | gRPC's reader and writer | 0.54 | 0.30 |
| `goccy/go-json` encodes messages. For one offer: 14 µs, `segmentio/encoding` 66, the standard library 62. | Encoding | 0.33 | 0.10 |

Standbys also stopped acknowledging replication that nobody waits for; that was not measured alone. The gateway still decodes with the standard library,
because its input is hostile. The store's connections keep Go's own sockets, because gRPC sets `TCP_USER_TIMEOUT` only on those.

Meanwhile rooms gained a second standby, which doubles the replication of a join. The nodes' CPU for a join alone, in alternating runs:

| Joins a second | 94b16c8, one standby | 17b8237, two standbys |
|---|---|---|
| 50 | 7.8, 9.7, 8.3 ms | 6.3, 7.4, 6.8 ms |
| 500 | 4.9, 5.4, 7.0 ms | 3.2, 4.9, 4.4 ms |

An idle node with eight workers went from 1.49% to 0.79% of a core, and from 390 to 178 context switches a second, in one pair of runs. That includes the
changes to heartbeats of the same day. At f837d08 it is 0.72 to 0.78% on a quiet machine; on a busy one, three runs had 0.72 to 1.11%.

## What is left

Of 6.8 ms at 50 joins a second: cluster messages 1.8 (gob 0.8, system calls 0.5), the rest of the control loop 1.0, the worker 1.0, DTLS 1.0,
the scheduler 0.8, the store call 0.5, collection 0.4. Every part runs on cold caches: DTLS takes 0.4 ms in a hot loop.

Reaching 2 ms would take our own DTLS without goroutines, a hand-written wire format, and fewer replication messages. The first is security code that we
do not want to own, the second ends rolling upgrades from gob, and the third lengthens the time in which a new client is unprotected. Building offers in the gateway
would only move 0.5 ms. At the target's surge a node takes five joins a second, which is 3% of one core.

## A later count

At 13dbbf9 the nodes needed 5.2 ms for a join at 50 a second, and 3.7 ms at 500, in one run on an 8-core virtual machine of their own. A later build had 8.3 ms, and 4.3 and 5.3 ms, on the same machine at another time.
With the first seconds of its call, a join causes 32 passes of a control loop, and 21 reads and 21 writes of cluster connections. These carry 10 replications, 5 deliveries
with 38 KB, and 6 heartbeats or replies. Most depend on the one before, so little is left to merge at a few joins a second.

A node collected its garbage nine times during 390 joins with video, so the heap now grows by at least 64 MB, or doubles. The benchmark shows no gain from that.
In two pairs on the shared machine, 11.5 and 11.0 ms became 11.8 and 11.0 at 50 a second, and 5.4 and 6.1 ms became 5.9 and 4.4 at 500.

At 50 joins a second on a contended host, b12ecf3 needed 8.6, 8.0 and 8.8 ms, and 4f9c30c 8.8, 8.1 and 7.7 ms. Nothing was changed for joins in between.
A new profile, which includes the members at rest, was as flat as before: the Go scheduler had about a fifth of it, and pion's DTLS about 5%.
