> The CPU model is in `sim/cpu`: see [scenario-keys.md](scenario-keys.md). The shared package `sim/servers` is only in commit a0b6490.

# One simulator, with a CPU

## Problem

There were two simulators. `sim` ran real workers and clients and checked the promises, but work took no time. `controltest` had a CPU
([cascades.md](cascades.md)), but no packets and no checker. So nothing checked the promises in a cascade. Each had its own processes,
network and store, and every change to the mesh had to be modelled twice.

The CPU model also gave media its share first and never slowed it. Any design that moves work from the control loop to another
thread looked free in it.

## Options

| Option | Verdict |
|---|---|
| Run every control test on real workers and SDK clients | Not built. A participant with audio costs 0.9 ms for each simulated second, so a test with 10,000 would take minutes. Those tests also need clients that do not rejoin by themselves. |
| One model of the servers, with two kinds of workers and clients | Chosen: package `sim/servers`. |
| Stop a node whenever it has used its CPU time | Not built for `sim`. Each stop collects a larger burst, which causes a longer stop. A real worker runs all the time, behind a full socket buffer. |
| Threads with a speed | Chosen. |
| Present a few logical workers to the control loop, each spread over the simulator's 64 shards | Not built. Probe replies would have to be summed field by field. With `node_cores`, a node has its real number of workers, and a run has only that many threads. |

A node has one thread for the control loop, one for its other goroutines (reading connections, answering heartbeats, TLS and DTLS), and one for each worker.
Every 10 ms, each thread gets the speed that max-min fairness would give it beside the others' recent demand. Work occupies a thread for its cost over its speed.
The control loop's output leaves at the end of its pass. A worker reads at most 512 datagrams in a pass, from a buffer of 2,048, and the forwarder sees
their wait, so its shedding controller works as on a real node. A worker's output still leaves at the start of its pass, which flatters it by part of one pass.

`load` enforces the same key by reading the process's CPU clock every 5 ms, and stopping the process while it is over its share. A cgroup would need root.

## Costs

| Cost | `native` | `small-vm` |
|---|---|---|
| A datagram | 3 µs, measured at full load | The same, and 3.1 ms/s for each session from the fit in cascades.md. The fit includes light media, so real workers pay about 15% too much. |
| Idle machine, segment, connection | Guessed: 0.01 cores, 15 µs, 1 ms | Fitted: 0.34 cores, 114 µs, 6.8 ms |
| Handshake, each description | 1.5 and 0.4 ms, chosen so that a join costs about the measured 3.2 to 4.9 ms | Fitted: 7 and 1.5 ms |
| Message, replicated member, inherited session | Guessed | Guessed |

The first plan had only the second column. By arithmetic a node of 1.4 cores would then saturate at about 170 participants with video, while `load` on the same
file would hold several times that. So the scenario names its machine.

## Against real processes

Sixty participants with full video on one node, one run each, on a machine that other jobs kept busy:

| Cores | `sim`: stall, quality | `load`: stall, quality | Cost of a packet in `load` |
|---|---|---|---|
| 0.5 | 0.00%, 98% | 0.02%, 98% | 6.9 µs |
| 0.1 | 0.23%, 69% | 47%, 5% | 9.3 µs |

The limiter held the node at 0.100 cores. The model is too kind to small nodes, because a packet costs two to three times as much when batches are small.

## What the shared model found

The control tests had run on a network that healed within 20 ms, never closed an idle connection, and gave every process the same clock. Timers that round their
deadlines therefore fired in step on all nodes. Every process and client now has its own clock.

| Finding | Cause |
|---|---|
| A drain abandoned its rooms if its only peer hung for over 5 s | The mesh closes an idle connection, and a closed one was taken for an exit. |
| After a partition of 700 ms, a standby took a healthy owner's room in 3 of 60 seeds, and in 8 of 60 with separate clocks | TCP's next retransmission can take as long as the partition plus the first timeout. |
| A node that lost 25% of its packets was emptied after up to 9.6 s, not 3.4 s | Its first report of a sample often held only answered checks, which cleared it. Aligned ticks had hidden that. After the fix it took at most 3.5 s in 16 seeds. |
| Tokens and the dates of takeovers used the monotonic clock | |
| An owner that wakes after 20 s learns of its successor after 1 s, not 20 ms | Its first messages go into closed connections. The test's limit was raised. |
| Gateways send 25.2 messages a second to each stalling node, not 22.9 | Ticks are no longer aligned. The test's limit was raised from 25 to 27, and restored once later changes passed it. |

In its first run, `scenarios/cascade.yaml` kept every promise. But three of its twelve nodes ran out of CPU, answered ICE checks late, and put themselves
in quarantine for packet loss, which moved 37 rooms to nodes that were no better off. On b0e2cd7 it moved none and kept every promise, but audio loss was 3.1% in the mean and 48% for the worst 1%.

`BenchmarkCascade` at 1.4 cores had 496 needless takeovers and 1,681 rejoins in its first run on this model, although heartbeats were already answered off the control loop.

Two wrong guesses about the modelled workers caused rejoins that real ones would not. A saturated worker dropped whole checks, although one that loses some packets
is not silent. And a promoted room waited for the next step, although a real worker nominates at once.
