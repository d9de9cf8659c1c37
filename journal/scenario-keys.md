# Distance, CPU and gray failures in the testbed

## Problem

Both drivers rejected `regions`, `zone_rtt`, `node_cores`, `audience`, `packet-loss` and `rate-limit`. Work on regions had no baseline,
and no promise was checked under a shortage of CPU.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Where does a region's delay go? | Ahead of the access link, in one queue for each node | The link's existing extra delay. The link keeps packet order, so each check from a far standby would hold the near owner's media for 100 ms. |
| How much of a0b6490's simulator? | Its fair sharing of cores, its costs and its worker passes, used only with `node_cores`. The control loop follows today's runner: slices, between which urgent inputs overtake. | Its package `sim/servers`, which changes the result of every seed. With this port, the reports of `smoke.yaml` and `faults.yaml` at `--scale 0.15` are byte-identical. |
| `node_cores` in `load` | SIGSTOP whenever the process's CPU clock is over its share | A cgroup needs root. |
| Loss on TCP | A delay until the retransmission: one round trip after a later segment, or a timeout | Real loss needs netem or root. Neither driver has a congestion window, so **a bulk relay over TCP will look too good**. Add one before comparing TCP and UDP between regions. |
| `sfu_nodes` beside `regions` | A warning | An error would reject the format's own example. |
| Old keys under `load --url` | A warning; only the new keys are refused | Refusing `node_egress` or server faults would break documented commands. |
| A room's regions | A random stream of their own | Drawing from the room's stream would make a scenario incomparable to its copy without regions. |

To tell the servers their region, add it in `sim.startInstance` and `devcluster.addProcess`, and to the token in `harness.signToken`.
Datagrams between nodes have no emulated path yet, because the product sends none.

## The CPU model against real processes

Three rooms of eight on one node, 20 s, one run each:

| `node_cores` | `sim`: stall, quality | `load`: stall, quality | `load`: cores used, cost of a packet |
|---|---|---|---|
| 0.2 | 0.00%, 98% | 0.00%, 95% | 0.107, 6.0 µs |
| 0.05 | 0.35%, 40% | 23%, 6% | 0.050, 8.1 µs |

As in [cpu-model.md](cpu-model.md), the model's 3 µs is too kind to small nodes.

## Baseline: placement that ignores regions

Commit 14a2b3e1, before the new control plane. One run each on three cores, so at a small scale; `load` ran with `--workers 1`.
With fewer than 150 participants, the worst 1% is one or two people. **No run broke a promise.**

| Scenario and options | Driver | People | Stall: worst 1%, mean | Gap p99: audio, video | Affected, rejoined | Rejoins without a fault | First audio p99 |
|---|---|---|---|---|---|---|---|
| `global-peak --scale 0.05 --duration 130s` | `load` | 88 | 14.7%, 2.5% | 854, 2,157 ms | 60, 3 | 23 | 2.6 s |
| The same | `sim` | 88 | 8.8%, 1.7% | 879, 1,219 ms | 78, 20 | 5 | 2.5 s |
| `gray-failures --scale 0.08` | `load` | 40 | 11.8%, 1.9% | 189, 578 ms | 40, 1 | 0 | 2.0 s |
| The same | `sim` | 40 | 3.8%, 0.6% | 206, 825 ms | 40, 2 | 2 | 1.9 s |
| `region-loss --scale 0.1` | `sim` | 87 | 6.0%, 1.0% | 1,078, 1,231 ms | 17, 16 | 4 | 8.1 s |
| The same, with `isolate-peers` for 60 s | `sim` | 87 | 12.1%, 1.4% | 193, 325 ms | 17, 3 | 7 | 12.8 s |
| `distant-zones --scale 0.1` | `sim` | 82 | 2.9%, 0.6% | 681, 976 ms | 44, 2 | 0 | 2.8 s |
| `global-town-hall`, 150 with an audience of 120 | `sim` | 150 | 11.0%, 1.7% | 705, 1,554 ms | 89, 2 | 1 | 2.2 s |
| `large-meeting`, 100 with 8 cameras on nodes that hold 25 | `sim` | 100 | 0.7%, 0.1% | none, 501 ms | 25, 0 | 0 | 1.6 s |
| `spread-all-hands --scale 0.2`, 60 on nodes of 40 Mbps | `sim` | 72 | 0.8%, 0.2% | 324, 751 ms | 60, 0 | 0 | 1.8 s |
| `cascade`, in full | `sim` | 2,026 | no video | 495 ms, none | 794, 20 | 38 | 0.4 s |

Findings, none of which has been traced to its cause:

- `global-peak`: good links have a p95 delay of 255 ms (`sim`) and 305 ms (`load`). `load` had 2 needless takeovers. With `--no-faults --duration 50s` it had 6 rejoins, all for `media-silence`.
- `region-loss`: nearly every affected client rejoins. Joins that start 10 s after the loss wait up to 8 s, against a goal of 3 s.
  With `isolate-peers` they wait 13 s, 5 are refused at first, and there are 7 needless takeovers.
- `gray-failures`: a node that loses 25% is left within 5 s. A cap near the node's load is noticed late or never.
  With only that fault, `sim` moved the room after 24 s, and `load` did not within 50 s. In the table's `load` run, 5% of participant time had no standby.
- `large-meeting`: 75 of 100 are never admitted. `spread-all-hands`: good links get 33% quality.
- `cascade`: audio loss is 4.5% in the mean and 26% for the worst 1%. 54 joins are refused at first, and the nodes make 60 planned moves.

All 15 actions on `region:eu` also ran in one `load` run, with no violation. Only the first hit a node with calls, since the rooms did not return.
