> Commit a0b6490 has the code of the passages that it added to this entry ("A second profile").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/simulator.md` shows the passages.

# A parallel, repeatable simulator

## Problem

`peak.yaml` is about 850 participants for 300 s. Tuning the media plane needs it in minutes, and debugging needs one seed to give
one result whatever the thread count. The machine on which it was built had 32 cores and a load average of 50 to 110.

## Options for the parallel schedule

| Option | Outcome |
|---|---|
| Every loop a logical process, lookahead of the 0.1 ms server latency | Not built. 3 million barriers a run, each with about 60 packets of work. |
| Optimistic execution | Not built. Production state cannot be rolled back. |
| Windows of three ordered phases, partitioned by room hash | Chosen. |

Two observations made the third cheap. A node already picks a room's worker by hash, so worker *i* of every node plus those
rooms' clients exchange no media with anything else. And only cycles need lookahead: if the control plane runs first in a window,
its commands reach workers with no added delay, and only the way back waits for the next window. A client's uplink has 10 ms
of delay anyway, so the window is 10 ms: 30,000 barriers a run. The costs are stated in `docs/testing.md`: a worker's events reach
its control loop up to 10 ms late, and a simulated node has more workers than a real one. The number of partitions follows from the
scenario, not from the machine, because it changes the result.

A node's egress cap is the one thing that partitions share. It is a fluid queue that is updated at each barrier.

## Where the time goes

The guess was 3 µs a packet and a profile with hot spots. The profile is flat: the top entry is `memmove` at 6%, and one-line
accessors follow, because each is the first touch of a cold cache line. CPU per participant-second on one thread was 1.3 ms with 13
participants and 3.4 ms with 74; on many threads it was 5 to 6.6 ms with 400 to 850. Each participant handles about seven packets a
window, and is evicted before the next.

| Change, alone | CPU | Kept |
|---|---|---|
| `MADV_HUGEPAGE` on the heap, through a freed ballast allocation | −7% and −18% in two pairs of runs; once 2.9 times the memory | No: unreliable, and a trick on the Go runtime |
| Control plane every 40 ms, partitions in four sub-windows | −20 to −25%, wall time −25 to −35% | No: mean stall moved from 2.88% to 3.19%, since pause notices came later |
| A client runs only when its reaction could reach a server, and idle loops are skipped through a dense array of due times | −5%; expected −18% | Yes: exact, and it removed the scan of idle clients, 40% of a signalling-only run |

Under oversubscription the barrier still hurts, since a preempted partition holds up the window: 850 participants used 3.3 cores
at a load average of 50. The caller of the pool works too and never waits for a helper that has not started, so a run degrades
towards one thread and not below. For tuning on a busy machine, several seeds at `--scale 0.15 --threads 1` gave the most samples.

The whole of `peak.yaml` took 276 s at a load average of 60 to 70, and 125 s as the average fell from 29 to 13, for 1,280 and 1,390
CPU-seconds. It was never timed on an idle machine. All 300 clients of `all-hands.yaml` are in one partition, so it uses one core.

## Link emulator

The whole rate schedule is drawn in advance, so a packet's departure time is computed when it is queued, across later rate
changes, and each link needs one timer. Client outages are written into that schedule, so the checker sees them as true rates.
Random loss strikes after the queue. The other order, which Linux's netem uses, would hand the lost packets' capacity back to the
sender and flatter every repair scheme.

## A second profile

With full media the profile is still flat and bound by cache misses: `memmove` leads with 4%, clients take 54% and workers 35%. Nothing was changed there.
The fault search was different. Each figure is the CPU time of the same 100 schedules, run side by side on a busy machine.

| Change | CPU time |
|---|---|
| None | 21.6 s |
| Simulated clients decode offers with the SDK's decoder, not `encoding/json` | 19.1 s |
| Also: the collector runs only at 150 MB. A schedule keeps about 15 MB, so it had run almost constantly. | 11.1 s |

The profile had put the collector at only a fifth. The command now sets a GC percentage of 600. The gateway's strict parser of answers is the largest item left, with 6%.
