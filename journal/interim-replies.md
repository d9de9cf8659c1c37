# A busy node must not look hung

## Problem

Four real nodes with 80 members shared one core with 32 busy loops for 20 s. At a844f4a3 they took 126 rooms from each other, and lost 20.6% of the audio.
Eight loops did nothing at that load. A heartbeat's reply waited for the control loop and for every worker, and the standby that took the room was as starved.

## Options

| Option | Verdict |
|---|---|
| a0b6490's responder: the loop publishes a state, and every reply leaves off the loop | Not ported as it was. Replies now carry per-gateway deltas, and `AnsweredTime` feeds the proofs of grants and watermarks. It also cost an idle node a tenth more CPU. |
| **An interim reply, only while a loop is 25 ms behind** | Chosen. It ends the peer's delay and proves nothing else. A node with spare CPU sends none, so the plain fault search sees the same messages. |
| **A starved standby waits longer, by the sum of its own recent stalls** | Chosen, from a0b6490. The longest stall is left out, so that one pause of the standby delays nothing. The running clock did not give this, because a healthy witness's verdict covers the standby's stalls. |
| A lower priority for all threads but the workers | Not built. It does nothing under a cgroup quota, and a collection would wait for the slowest thread. |

The two together took the 126 takeovers to 2, both claims by a lookup. Audio loss was still 12.4%; [overload-audio.md](overload-audio.md) has the rest. They were not measured apart.

Two corrections followed:

- **A backlog counted as a stall**, and gave a busy node the 450 ms timeout for a minute. Only time without any reply counts now. On 0.1 cores, the takeover after a crash then came at 250 ms.
- **Replies stopped at a lag of 1 s.** In the cascade model one callback took longer, and the node was taken over. The limit is 2 s.

## The cascade model

The cluster of `TestFaultsDoNotSpreadAmongNodesWithLimitedCPU`. Rooms taken from healthy nodes by its two faults, at seeds 1 and 2, in the unchanged model:

| Cores | a844f4a3 | After |
|---|---|---|
| 1.7 | 0, 0 | 0, 0 |
| 1.4 | 0, 38 | 0, 0 |
| 1.2 | 18, 190 | 0, 31 |
| 1.0 | 100, 228 | 0, 0 |

The model ran a node's media on its control loop, so a backlog of 700 ms made its clients rejoin, and those rejoins caused the 31. With media that continues, seeds 1 to 3 have
no takeover down to 1.0 cores. The test's other assertion has less margin: the first fault causes 0 to 3 rejoins at 1.7 cores, and up to 137 at 1.0. That fault selects the 450 ms timeout, and the model's clients wait 700 ms.

## The gap after a silent failure

Four runs of 160 s, with three nodes, a third of the links weak, and a silent failure every 7 s. Each has 1,200 to 2,300 gaps.

| Fault | Audio p50 / p99, ms | Video p50 / p99, ms |
|---|---|---|
| `crash` | 319 / 535 and 340 / 672 | 430 / 767 and 436 / 891 |
| `pause` | 332 / 528 | 436 / 859 |
| `isolate` | 368 / 552 | 455 / 813 |

The goals of 500 and 800 ms are missed. With a timeout of 200 ms the floor for two clients at 160 ms is 460 to 510 ms.
A timeout of 150 ms would gain 50 ms, and take over a virtual machine at its first pause of 170 ms, which tests forbid. Heartbeats every 25 ms would gain 25 ms, and double their cost. Neither was built.

The rules for damped rooms and announced bursts stay. Handshakes still delay the goroutines that read the connections, and only many real machines could show those rules to be needless.

## The fault search

| Search | Result |
|---|---|
| `--limited-cpu --first-seed 34000001 --count 1500` | No failure |
| `--first-seed 33000001 --count 7000` | Three miss promise 3. Seed 33002072 also does at a844f4a3. Seeds 33005552 and 33006390 pass with the interim replies and the new stall rule, and first fail at e059a397. |
