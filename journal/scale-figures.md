> The page docs/scale.md as it was at commit ed375955, before the runs of [scale-regions.md](scale-regions.md).

# Scale

The target is 72,000 participants in 12,000 rooms on 400 forwarding nodes. **Only the simulator has carried it at full size with full media.** These are the largest runs.

| Run | Nodes, participants | Media | Outcome |
|---|---|---|---|
| [Separate machines](#on-separate-machines) | 400, 72,886 | Light | Valid, and **not clean**: one violation of promise 3, and two cascades of takeovers |
| Separate machines | 140, 25,138 | Light | No violation |
| Separate machines | 60, 10,944 | Full | No violation |
| [Simulation](#in-simulation) | 400, 73,513 | Full | No violation |
| [Processes on one machine](#on-real-processes) | 400, 73,394 | Almost none | No violation, but healthy nodes lost rooms |

Every run on separate machines predates the present [rules against bursts](../docs/internals.md#placement). What is still unproven there:

- That faults do not spread at 400 nodes. The evidence is a [model](#cascades) fitted to that run, and processes on one machine.
- That no promise is missed at 400 nodes, and that the p99 gaps and stall stay within a quarter of five nodes'.
- Full media on more than 60 nodes.

## On separate machines

Every process has its own virtual machine: Linux, a 1,500-byte MTU and a round trip of 2 to 4 ms. Traffic passes through user-space tunnels
that take more CPU than the forwarding node itself, and speeds differ by up to a factor of two. So these runs say nothing about [cost](../docs/results.md#cost).

| Role | Cores |
|---|---|
| Forwarding node | 2, and 4 with full media; 8 for those that hold an all-hands or 120 rooms |
| Generator | 8 for about 600 participants; with full media, 4 for 120 |
| Gateway, store member | 2; at full size 4 |

- **Light media** is `scenarios/full-peak-light.yaml`: the head count, links and surge of `full-peak.yaml`, audio in every room, and one 180p
  camera in a quarter of the rooms and in each all-hands. Smaller runs keep 30 rooms a node. Tokens carry size hints.
- **The worst machines stay idle.** Some lose up to 60% of their CPU time to other guests. Each ran a test load for 8 to 15 s, and those with the most stolen
  time and the longest pauses got no role: 40 of 583 at full size. Some of the rest still lost up to 56% later.
- Each generator runs [one shard](../docs/testing.md#scenarios) on real sockets, and `steadycall merge` checks all five promises.
- Faults are power loss, SIGKILL, and isolation by the machine's own packet filter.
- The all-hands' nodes start first, so that they get those rooms. One node with a high `sfu.max_participants` collects over 120 rooms.
- In the runs of 5, 140 and 400 nodes, each generator sent each node's machine a datagram every 20 s, because idle tunnels delay a first packet.

### Results

Each column is one run, and in none did a generator fall behind. Times are in milliseconds.

| Forwarding nodes | 5 | 60 | 60 | 140 | 400 |
|---|---|---|---|---|---|
| Media | light | light | **full** | light | light |
| Commit | aba3d31 | 6c913c8 | ed7cc17 | c4702f1 | aba3d31 |
| Participants | 966 | 11,079 | 10,944 | 25,138 | 72,886 |
| All-hands of 300 | 0 | 1 | 0 | 0 | 3 |
| Seconds | 240 | 170 | 150 | 95 | 240 |
| Failed nodes | 4 | 4 | 4 | 6 | 7 |
| Violations | 0 | 0 | 0 | 0 | **1**, of promise 3 |
| Receivers affected | 999 | 1,345 | 740 | 1,064 | 1,706 |
| Of those, rejoined | 0 | 0 | 0 | 17 | 94 |
| Audio gap, p50 / p99 | 422 / 655 | 436 / 711 | 490 / 825 | 637 / 1,078 | 407 / 2,087 |
| Video gap, p50 / p99 | 426 / 1,279 | 562 / 1,000 | 643 / 1,477 | 632 / 1,639 | 391 / 1,634 |
| Takeovers without an injected fault | 0 | 44 | 25 | 48 | **3,166** |
| Rejoins in all | 0 | 0 | 2 | 25 | **7,959** |
| First audio in the surge, p99 | 1,666 | 1,698 | 1,930 | 1,925 | 1,869 |
| Video stall, mean / worst 1% | 0.38 / 1.7% | 0.30 / 3.0% | 1.89 / 12.3% | 0.41 / 4.7% | 0.49 / 7.8% |
| Audio loss, mean | 0.27% | 0.17% | 0.29% | 0.18% | 0.27% |

The five-node run has the rooms and links of `peak.yaml`. The 60-node and 400-node runs also lost the store's leader and a gateway. In the
140-node run each node was paused for 160 ms just before its isolation, which selects the slow takeover timeout; one was taken over for the pause itself.
In the 400-node run, the node that was killed in mid-surge had lost most of its rooms to a needless takeover a second earlier.

| Goal, in the run of 400 | Result |
|---|---|
| No violation | **Missed.** One receiver's rejoin came after 1.24 s on the promise's clock, in the first cascade. |
| First audio within 2 s at p99 in the surge | Met: 1.87 s over 20,519 joins in 10 s. |
| No refusal below capacity | Met: none. |
| A node dies with 120 rooms | Met: 137 rooms and 767 receivers, no rejoin, audio gap at most 658 ms and video 1,366 ms. |
| Gaps and stall within a quarter of five nodes' | Met by the median gaps. **Missed** by the p99 gaps and by stall. Six of the seven failures had an audio gap p99 under 580 ms. |
| No fault spreads | **Missed.** Two cascades reached 35 and 50 healthy nodes. Both ended by themselves, and no call was dropped. |
| Busiest node within 1.3 times the median | Met: 219 against 180 participants on the 2-core nodes, before the cascades. |

### One-way faults

Ten nodes with 1,109 participants at commit 7a5f294 had no violation and no rejoin.

| Fault | Count | Audio gap, maximum |
|---|---|---|
| A node's packets to clients are dropped, and nothing else | 4 | 858 ms |
| A node receives nothing | 1 | 568 ms |
| A node loses its media port in both directions | 1 | 573 ms |
| A node is partitioned from every machine | 1 | 630 ms |

At the earlier commit 2950848, `scenarios/churn.yaml` on ten nodes kept a linearizable roster through a power loss of every server.

## Cascades

`BenchmarkCascade` runs the production control plane of 400 nodes in virtual time, with limited CPU. Its costs are fitted to the machines above, and without the rules against bursts it
gives cascades of the size seen there. One registry cell of 53 nodes has 180 sessions on each. Its busiest node gets six faults in 26 s: twice each a hang after a stall, the loss of 55% of its CPU, and a hang together with two standbys.

    go test ./internal/sfu/control -run '^$' -benchtime 1x -bench Cascade -core-count 2 -cluster-seed 11

| Mean cores of a node | Healthy nodes taken over, seeds 11 to 13 | Their rooms | Rejoins | Most new connections on a node |
|---|---|---|---|---|
| 2, as in the run | 0, 0, 0 | 0 | 105 to 241 | 14 |
| 1.6 | 3, 1, 2 | 28 to 73 | 127 to 756 | 25 |

The rejoins include those of rooms that lost all three holders. With 2 cores, one of three other seeds lost one healthy node. So a fault can still reach a neighbor that is short of CPU, when several nodes have just been emptied.

A real node with a seventh of a core answered heartbeats within 81 ms while 300 peers dialled it. With a tenth of a core and 360 joins in 50 ms it was silent for 0.3 to 1.2 s, and would be taken over.
The figures of this section predate the [interim replies](../docs/internals.md#failover). A machine that pauses for over 200 ms is taken over by design. [journal/cascades.md](cascades.md) has the analysis.

## Control traffic

It is flat from 12 nodes to 400. At 10 nodes in three zones it is 11 to 17% lower, because a node then has fewer than eight peers in other zones. Each node here has 180 members.

| Nodes | 10 | 12 | 200 | 400 |
|---|---|---|---|---|
| TCP segments a second for each node, on one machine: peers, gateways and store | 466 | 527 | 533 | 522 |
| kB/s, likewise | 28 | 31 | 33 | 34 |
| Messages that a node sends a second, in `BenchmarkClusterSize` | 340 | 390 | 408 at 100 | 411 |

Such a node uses about 35 ms of CPU a second when the machine is busy. On separate machines, with light media and client signalling, a node of 400 exchanged 158 kB/s with 18 peers, and 7 kB/s with 20 gateways.

Without size hints, `BenchmarkPeakBalance` gives the busiest of 400 nodes 1.30 to 1.37 times the median as the surge ends, on seeds 1 to 3. Ten seconds later it has 1.17 to 1.21, after 10 to 19 of 12,000 rooms have moved.

## Ten times the target

The parts have been run separately, on earlier versions. No run had 720,000 clients on sockets.

| Part | Method | Result |
|---|---|---|
| 4,000 real nodes | 100 processes on each of 40 machines, started together, with 20 gateways | All were visible within about 20 s. A gateway then used 0.25 cores and 1 GB, and a store member 0.6 cores. 6,000 signalling-only joins passed every check, at p99 241 ms, and 742 ms while the store's leader lost power. 62 rooms were taken from one busy machine. |
| 720,000 members on 4,000 nodes | The benchmark `TenTimesTarget`, with an in-memory store | Ten nodes were killed and ten hung. Only their 582 rooms were taken over, and every roster matched. A node sent as many messages as at 400 nodes. With all members joining within 10 s, the busiest node had 1.65 times the median. |
| 720,000 members in a real store | `go test ./test/process -run '^$' -bench LargeRoster -benchtime 1x` | The database has 893 MB, and a member uses 1.8 GB. A backup takes 19 s and 4 GB, so give each member 8 GB. |

**The store's write rate breaks first.** It commits [about 21,000 joins a second](../docs/results.md#joins-and-requests), and ten times the surge is 20,000, so
nothing is to spare. No transaction spans rooms, so rooms could be hashed over several stores; that is not built. Next, while the store is down, every gateway asks
every node for its rooms once a second. And each gateway keeps a connection to every node.

## On one machine

The machine has 32 vCPUs of an AMD EPYC, and 125 GB.

### In simulation

The simulator models no CPU, so it cannot show a cascade.

    GOMEMLIMIT=102GiB steadycall sim scenarios/full-peak.yaml --seed 4401    # 90 minutes, 17 core-hours, about 80 GB

| Commit 22c77a9; 400 nodes and 73,513 participants with full media | Result |
|---|---|
| Violations, refusals, needless takeovers | 0, 0, 0 |
| First audio, p99 over 20,810 joins in 10 s, without one round trip of the connection setup | 1.58 s |
| Receivers of the six failed nodes, and their rejoins | 1,295, 1 |
| Audio / video gap, p99 | 579 / 1,188 ms |
| Video stall, mean / worst 1% | 1.3 / 7.7% |
| Quality, weak / good links | 63 / 95% |

Stall equals that of five nodes at that commit, which predates the [present figures](../docs/results.md#the-peak). So does the video gap, within a quarter. The audio gap is a third longer, and includes four isolated nodes, which `peak.yaml` lacks.

### On real processes

Most members use signalling only; the others are pairs with audio. The faults are SIGKILL for a node during the last joins and for one after them, SIGSTOP for four nodes together with SIGKILL
for the store's leader, and SIGKILL for a gateway. Huge pages are off, each node has one worker, and the generators have a higher priority. So these runs test the control plane, and say little about media.

    SEED=4502 bench/scale/run.sh    # seed 4503 with the last joins of roster.yaml at 90 to 100 s

| 400 nodes, commit 9b6ccf8 or just before | Seed 4502 | Seed 4503 |
|---|---|---|
| Members, of those with audio | 73,394, 300 | 73,115, 300 |
| Last joins, and their acknowledgement at p99 | 21,175 in 30 s, 322 ms | 21,144 in 10 s, 318 ms |
| Generators' lag, p99 | 17 ms | 9 ms |
| Violations, refusals, rejoins | 0, 0, 0 | 0, 0, 0 |
| Healthy nodes that lost rooms, until the generators had exited | **4** | **44** |
| Longest audio gap, of receivers affected | 414 ms, of 6 | 359 ms, of 6 |

The processes take two thirds of the machine, so one burst or a stall of the host makes many nodes look hung at once. Two more runs were invalid because a generator fell behind;
[the journal](scale.md#400-processes-on-one-machine) has them.
