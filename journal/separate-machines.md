# Scripts for separate machines

## The problem

The scripts of the [earlier](scale.md) [runs](scale-regions.md) were never committed, and were written again each time. Three starts were lost to a start time that had passed,
every large run was spoiled by a few generators, and [the table](where-the-time-goes.md) lacked the phases of a join, the claims and the cost of sending. [bench/fleet](../bench/fleet/README.md) now has all of it.

## The question for the rehearsal

Network namespaces share one kernel, one clock and one `/proc/stat`. So one small run on separate machines must say: does the packet filter work on their kernels, does the probe tell machines apart,
do the CPU shares add up with tunnels beside the product, and how long does each step take? The smallest cluster with two regions, a store of three and a spare generator has 13 machines.

## Choices

| Problem | Chosen | Rejected, without a trial |
|---|---|---|
| The time spent sending | Go's CPU profile of every fifth server, which also covers TCP and needs no change of the servers | A timer around `sendmmsg`: its wall time would include the tunnel process that the call wakes, and a thread's CPU clock adds system calls to the hot path. `perf`: one more tool on every machine. |
| Faults | Each machine injects its own at a fixed time | Faults from outside: a partition once took 26 s to reach all machines. |
| The busiest node | The one with the most cores, fixed before the run | Asking all nodes at the fault's time, which needs a coordinator that the faults do not cut off. |
| Large records | One machine downloads and merges them | Copying them out: 186 participants wrote 0.96 MB in 70 s, so the full size has about 1 GB. |
| A late start | The servers start first, and the run is a step of its own, which refuses a time under 5 s ahead | One step, as before. |

## The rehearsals

`rehearsal.yaml` has 186 participants on six nodes. Both runs were valid and had no violation; each is one run.

| | 14 network namespaces, without delay between servers | 13 machines, 90 ms and 0.2% loss between the regions |
|---|---|---|
| Surge, p50 / p99 in ms: connection | 81 / 122 | 79 / 121 |
| Commit | 52 / 92 | 85 / 538 |
| Offer | 0 / 9 | 0 / 99 |
| ICE; DTLS | 46 / 67; 56 / 81 | 47 / 74; 58 / 91 |
| First audio after that | 63 / 91 | 62 / 89 |
| Loss of a region, p50: takeover; claim | 0.58; 0.96 s | 0.67; 0.70 s |
| Nodes in steady calls, %: computing / sending / other kernel / other programs and interrupts / stolen / idle | Shared | 3.7 / 2.3 / 0.4 / 12.9 / 10.4 / 70.3 |

The machines cost 1.2 core-hours. The filter worked. The probe took 22 s, the servers' start under 15 s, and collecting and merging a second each.

- **The probe tells machines apart, but only for the moment.** It found 1 to 32% of stolen CPU, and chose the generator with 1% over one with 21%. That generator then lost 16% over the run, and 45% in one second.
  With a third of the usual load it kept up. Spares remove the machines that are bad already, and no more.
- **Most of what the earlier tables call "kernel" is probably not the product's.** Other programs and interrupts, which here means the tunnels, took twice the node's own time.
- **The commit is the only phase with a long tail** between regions: up to six round trips of 90 ms at p99. Not traced.
- **Without delay between servers, both standbys took 3 of a killed node's 8 rooms** within 2 ms, and the near one yielded to the far one after 10 ms. With the delay it did not occur.
- The first rehearsal counted 19 takeovers without a fault. They came from stopping the servers, so logs now end with the run. It also reported a fault of an empty node as unmatched, which can make a run invalid; such a fault is now omitted.

## Not tried in the rehearsals

The [run at full size](full-size-run.md) came later. Before it: anything above 14 machines, except `fleet plan`, which takes 0.5 s for 607 invented probes. So the merge's time and memory at full size are unknown, and so is whether the node of 8 cores collects 120 rooms.
The actions `pause` and `drain` have not run.
