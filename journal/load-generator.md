# The load generator

## Problem

`load` must drive servers to their limit with clients that skip nothing, and must say when it was itself the limit.

## Design

Participants are the simulator's, on batched UDP event loops: a goroutine for each WebSocket, and none for each media session. A run is invalid by
the lateness of the worst loop, not the mean, because one slow loop decides the worst 1% of participants. A stall counts once for each 10 ms that it covers;
counting timer firings would hide it.

## Cost

On a quiet machine of 32 vCPUs, 600 participants of `node-cost.yaml` took 3.6 cores. A third of the profile is system calls; the rest
is flat, led by decrypting each packet twice, once for the checker and once for the client. On a busy machine, with 120 participants:

| Loops | Tick | CPU seconds in 26 s |
|---|---|---|
| 6 | 1 ms | 21.8 |
| 6 | 2 ms | 20.6 |
| 3 | 1 ms | 16.2 |
| 3 | 2 ms | 18.8 |

One run each, and the noise is as large as the differences. Fuller loops were kept. The longer tick was not, since it blurs the arrival times that the
estimators read.

A later round, with the same clients and checks:

| Change | Without | With |
|---|---|---|
| Heap on huge pages, and one send buffer: CPU seconds in 23 s, 600 participants, quiet machine | 92, 88, 75 | 69, 73, 68 |
| Sockets polled every 4 ms, and a burst handed to the client at once: CPU seconds in 15 s, 300 participants | 23, 23 | 20, 22 |

Both halves of the second change keep the emulated times exact: a packet enters its link as of its kernel timestamp, and the client's feedback uses the emulated arrival. Only a frame's completion can be seen up to
4 ms late, which counts against the server. The uplink keeps its 1 ms tick: a coarser one would coalesce packets and make the node's receive path look cheaper. Decrypting once for checker and client would save about 5%, and was not done because a
client must do its own work. The rest of the profile is flat. On 24 cores the generator then carried 3,730 participants without falling behind, in three of three runs, which overloaded a node of 8 cores.

## The join surge

The first attempt, at a load average of 160, measured only the machine: median 16 s. It had 24 loops ticking for clients without media, and
pings at 1 s. Loops are now sized by weight, pings go every 5 s, and the generator collects garbage less often; these were not measured one by one.
A limit of 20,000 open files kept the runs at 95% of the scenario. At d056254, on a quiet machine, with three stores, four gateways and eight nodes:

| Joins | Within | Leader killed | p50 ms | p99 ms | Maximum ms | Generator |
|---|---|---|---|---|---|---|
| 18,916 | 10 s | no | 20 | 235 | 580 | fell behind |
| 19,390 | 10 s | no | 16 | 76 | 168 | |
| 18,765 | 10 s | no | 15 | 67 | 166 | |
| 18,915 | 10 s | yes | 19 | 774 | 5,319 | |
| 19,390 | 10 s | yes | 16 | 104 | 576 | |
| 18,765 | 10 s | yes | 16 | 116 | 568 | |
| 19,332 | 5 s | no | 21 | 176 | 5,378 | |
| 19,335 | 3 s | no | 40 | 214 | 5,436 | fell behind |
| 19,335 | 2 s | no | 146 | 587 | 5,411 | fell behind |

No run lost, repeated or reordered a change. The highest valid rate was 3,900 joins a second. The cluster took 9,700 a second, but by then the generator
was behind, so the control plane's own limit was not found: 20,000 a second needs generators on other machines. In that run a join cost 0.9 ms of CPU in the nodes,
1.0 ms in the gateways, 0.5 ms in the stores and 1.2 ms in the generator, idle time included.

The maxima over 5 s were a bug that the simulator did not show. A node could read a new room from the store before its owner had seen its own claim commit. The owner then denied
the room, and the gateway ignored every later answer that named the same owner. With 3,900 joins in half a second, two runs had 2 and 4 such joins, and four runs
with a gateway that asks the same owner again had none.

With that fix, at f4441d3 on a shared machine, 19,726 joins in 10 s had p99 97 ms, and 97 and 630 ms in two runs with the leader killed. No join was refused, and the longest took 782 ms.

## Fault scenarios on real processes

Full size, on the quiet machine, one run for each row.

| Scenario | Commit | Workers a node | Violations | Audio gap p99 | Video gap p99 | Rejoins of affected |
|---|---|---|---|---|---|---|
| overload | ecf4e25 | default | 0 | 370 ms | 1,750 ms | 0 of 48 |
| overload | d056254 | default | 0 | 695 ms | 1,152 ms | 0 of 42 |
| faults | ecf4e25 | default | 2, video of weak receivers after the drain | 643 ms | 1,680 ms | 2 of 502 |
| faults | d056254 | 1 | 0 | 1,190 ms | 1,975 ms | 45 of 296 |
| keyframe-storm | ecf4e25 | default | 2, audio at 1.03 and 1.10 s | 839 ms | 1,684 ms | 0 of 726 |
| keyframe-storm | d056254 | 3 | 13 | 1,053 ms | 2,455 ms | 2 of 726 |
| keyframe-storm at half size | d056254 | 2 | 0 | 402 ms | 1,484 ms | 0 of 366 |

The full keyframe storm keeps 20 to 23 of the 32 vCPUs busy on average, generator included. With three workers a node the survivors were overloaded, and quality on good links
was 36%. The video violations in `faults.yaml` did not recur in the simulator or in two later runs, and their cause is unknown.
