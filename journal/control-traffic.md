# Control traffic that does not grow with the cluster

The first 400-node run ([scale.md](scale.md)) showed three things that grew. A node exchanged 274 TCP segments a second with 20 gateways
against 48 with 2, and held 94 peer connections against 14. And 4,000 nodes could not start, because each watched every record.
[docs/internals.md](../docs/internals.md#placement) describes the result.

## Gateway heartbeats

| Option | Verdict |
|---|---|
| Heartbeat only the nodes in use | No gain: 180 members of a node use all 20 gateways. Standbys also need links to announce a takeover. Not built. |
| Two designated gateways watch each node | Needs agreement on which two, and a second rule for when they fail. Not built. |
| A longer interval for each gateway | Detection of a double failure goes from 0.45 to 2.25 s. Not built. |
| Slots, and an alert from whoever is next | Chosen. Someone probes every 100 ms, and an alert only makes the others probe. |

With one or two gateways nothing changes, which kept the fault search's results comparable. On separate machines a node's gateway segments were
82 a second with 3 gateways and about 105 with 6, client signalling included.

Two things went wrong.

- **Gaps between slots looked like isolation.** A gateway that hears no node for 150 ms probes all. With 40 nodes and 20 gateways that happened by chance
  every second, and a node got 19 heartbeats a second instead of 10. One probe after 100 ms brought it under 13.
- **Alerts sustained an overload.** I had reasoned that the worst case, all gateways back at 200 ms, was only the old rate. But at 4,000 nodes the old rate
  is itself too much. After the handshakes of the start every reply was late, and 20 two-core gateways stayed at 99% for the whole run, with 1,217 needless
  takeovers and acknowledgements of 4.6 s (ae6f3c5). Alerts now have a token bucket, and a late heartbeat is not repeated. In a test that keeps half
  the nodes paused, that took 91 messages a second to under 25. New connections are paced at 500 a second. In the repeat (6a765ae) a gateway used
  0.25 cores. That run also had 4-core gateways and half as many processes on each machine, so it does not isolate the change; the test does.

## Connections

I had blamed room lookups for the 94 connections. But nodes had 32 before the first join: while the registry fills, each tries a series of ring neighbors.
Keepalive frames kept them all, at 4 segments a second each. A handshake to close an idle connection would need a new state at both ends, for
two connections if both had dialled. Removing keepalives does the same with less code, since every lasting relation has heartbeats. The price is that a
request sent within a round trip of the close is lost and reported as a disconnect, which the callers already handle.
I missed a second price: each burst of lookups now pays for its handshakes again, which probably fed the cascade in [scale.md](scale.md).

A second standby for each room then raised peer traffic at 60 nodes to 1,630 segments a second, against 1,030 at 10. In a small cluster two nodes watch
each other, and acknowledgements ride on the reverse traffic; with ring successors as peers, no pair did. Choosing from both sides gave 1,240 at 60 nodes
(with full media in that run), and 636 against 424 segments for each node in one noisy local pair of runs.

## The registry

| Option | Verdict |
|---|---|
| Gateways send each node its neighbors | New nodes would have no standbys behind old gateways, so upgrades would need an order. Not built. |
| Poll the next 32 records | 25,000 records a second at 4,000 nodes, and slow to see a restart. Not built. |
| Watch a prefix of a key ordered by ring position | Chosen. Depth 0 is the old key, so small clusters and old records work as before. |

Of 600 nodes that start one by one, each is sent under 250 records, where it was sent 600. 4,000 real processes started together were all visible to the
gateways within 20 s; before, 3,968 were after 90 s, started in batches. The scan of room headers was shared by index in the full list. My first
replacement, from a node's position to its successor's, left gaps between cells of different depths, which a test found. Neighbors now divide the ring at
the first bit in which they differ.

In `BenchmarkTenTimesTarget` the busiest of 4,000 nodes had 1.65 times the median (315f48e), and 2.94 after connections were paced (bf9cd3a). The joins began 1 s after the
gateways' start, when these had probably reached only 500 nodes. The benchmark now waits for them; that version has not been run to its end. A new gateway of a cluster that
large does place rooms on a part of it for 8 s.

## Balance without size hints

The goal is a busiest node within 1.3 times the median, at 400 nodes. A small Monte Carlo model compared scores, 16 to 40 seeds each. *Burst* is all rooms
within 10 s, as in `BenchmarkClusterSize`; *peak* is the arrivals of `full-peak.yaml`.

| Score of a node, best of 4 | Burst, mean | Peak, mean |
|---|---|---|
| Reserved + 2 × present (before) | 1.28 | 1.36 |
| Reserved + 8 × present (135b0a1) | 1.24 | **1.51** |
| Present + a forecast from the joins of the last 5 s (ae6f3c5) | 1.25 | 1.21 |

The second row passed the benchmark and was worse for the real peak: a new room weighed a ninth of a settled one, so the surge went to the emptiest nodes and overshot.
The benchmark had the wrong shape, and `BenchmarkPeakBalance` now has the right one. 8 or 12 samples gained nothing.

The real code did worse than the model: 1.26, 1.34 and 1.39 on three seeds. No weights removed the tail in the model either, since a room's size is unknown when
it is placed. So I reversed the earlier decision never to move rooms for balance, for rooms without a hint on nodes over 1.2 times their peers.
1.39, 1.30 and 1.26 at the end of the surge became 1.20, 1.21 and 1.20 ten seconds later, by moving 12 to 21 of 12,000 rooms.

## A node's fixed CPU cost

400 nodes had saturated one machine with 17 cores. I expected the heartbeats' logic and encoding. In a profile of 64 nodes the logic had 8% and gob 11%; context switches had 23%, and the Go runtime's monitor thread alone 17%.
Every probe woke an idle media worker, whose wait created and closed an epoll instance, and each ordinary system call in an idle process makes that thread poll about 60 times.

| Change, alone, on 24 or 48 nodes with 180 members each | CPU of a node | Context switches a second | Kept |
|---|---|---|---|
| The wait stays registered, and uses only raw system calls (2174977) | 47.9 to 38.3 ms/s | 752 to 436 | Yes |
| Up to 32 messages are written without a goroutine, instead of 8 | Not measured alone; 35.0 ms/s with it | 426 | Yes |
| 6 standby peers instead of 8, without media | 27.1 to 21.9 ms/s | 252 to 242 | No |

Each is one run on a shared machine. Together, alternately on 24 nodes: 54.2, 58.3 and 48.3 ms/s before, and 45.0, 42.9 and 39.6 after. Blocking after one or two idle ticks instead of three made no difference beyond the noise.
 Six peers also made the traffic exactly flat, 401 segments a second at 10 nodes and 399 at 48, against 471 and 522 with eight: of ten nodes in three zones only 6.7 are in another zone.
But each heir then inherits a third more, and faults [spread several times as far](cascades.md). The traffic at ten nodes is lower because such a cluster has too few peers, and I left it so.
The earlier "quarter higher" also compared 111 participants on a node with 180.

Not built: heartbeats every 100 ms, which either detect a hang 50 ms later or take over on pauses of 150 ms; and pushed heartbeats, which halve the messages and need a new rule for an owner that receives nothing.

With hints, `BenchmarkClusterSize` at 400 nodes went from 1.16, 1.03 and 1.07 times the median to 1.34, 1.26 and 1.09 with 85f7dab, on seeds 0 to 2. That commit makes a gateway write to each node that it first hears,
which takes it out of its slot, and the benchmark's 72,000 joins begin in that second. With the joins starting 3 s later, the same seeds give 1.07, 1.03 and 1.07, so only a surge in a gateway's first seconds is affected. `BenchmarkPeakBalance` did not change.
