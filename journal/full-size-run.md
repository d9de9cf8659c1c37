# The peak at full size

## The questions

The only earlier run of 400 nodes [collapsed](scale-regions.md#findings), and its generators were saturated. Moves and standbys now go through one decision with budgets, which only a simulation and one machine have tried.

1. Does a fault still spread among 400 nodes that each have their own CPU?
2. Where does the time go: in each phase of a join, in a takeover and its claim, and in sending?

No smaller cluster answers the first question, since 180 nodes did not collapse with the same code. With the brief's 400 nodes, 550 participants for each generator and spares, that is 607 machines. Only 500 were available, so two nodes share each machine of Europe and India, with two cores each. Those regions have the fewest participants after the loss of Europe.

## The run

Commit f1522e6c, `full-peak-regions.yaml` with seed 27011045: 73,353 participants in 12,203 rooms, 400 nodes, 29 gateways, 5 store members and 134 generators, on 492 machines. It cost 502 core-hours. [The table](where-the-time-goes.md) has the times.
A quarter of the rooms have a camera, as in the earlier runs. A `crash` or `isolate` hits both nodes of a machine, so the two faults of four nodes hit seven and five.

**No fault spread until the loss of Europe, at 185 s. Then the gateways collapsed, and 18,348 participants had no media at the end. The run is not valid as a check of the promises:** three generators fell behind, and the machines were too small for the loss.

| Period | Result |
|---|---|
| The joins and the surge | All 72,229 were admitted, one after a refusal. |
| A kill in the surge; a kill of the node with 152 rooms | Audio gap at p99: 398; 707 ms. No other node failed. |
| Seven isolated nodes with the store's leader; five crashed nodes; a gateway | Audio gap at p99, for the median node: 758; 834 ms. The gateway's clients spread over the others. |
| Until 185 s | Nobody lost a call. There were 469 moves, and 263 needless takeovers from 19 nodes. Clients asked for 26,004 rejoins, of which 382 followed a node's fault. |
| The loss of Europe | Standbys took 6,010 rooms and sections, half of them within 0.67 s. Within 3 s, no gateway answered its metrics any more. |
| Afterwards | None of 1,124 later joins was admitted, and no final roster could be read. It had not recovered 25 s after Europe's return. |

## Findings

**1. The gateways collapsed under the resumes of 25,000 clients.** A lookup cost time in proportion to the nodes, passes of the loop took seconds, and the connected clients dialled too. See [the bug](bugs/gateway-collapses-under-resumes.md).

**2. Moves then ended working calls.** Of the 18,348 who lost their media, 17,386 were in a room that an overloaded node had handed to a standby of which they had never heard. See [the bug](bugs/move-strands-clients-without-signalling.md).
Another 644 were in rooms that such a standby took from a slow owner. That is [partly fixed](bugs/move-ignores-the-second-standby.md).

**3. The machines were too small for the loss.** Their tunnels took 41% of a node's two cores in steady calls, twice the node's own time, and left 32% idle. After the loss, stolen time rose from 6% to 15%, and on many machines to 23%.
America's median node went from 184 to 313 participants and shed all video, while India's had 224 and shed none. That caused 4,426 moves. So the stall of 20% and the audio loss of 15% say little about the product.
The next run needs three cores for each American node, or fewer participants on it.

**4. A join's commit took 0.5 s before the surge and 0.8 s in it,** at the median, against one round trip of 0.09 to 0.2 s. It is the longest phase of a join.

**5. The claims after the loss took 7.8 s at the median,** and 15 s at p99. Meanwhile 42 rooms were recovered without their standby, although that had taken them.

**6. Every violation of promises 2, 3 and 4 was on five generators,** which had lost 16 to 47% of their CPU time. Promise 2 broke 13 times, where a tile went back in time between its fallback stream and a sharp one.
The 12 violations of promise 4 that the reports list are 110 to 111% of an estimate of 110 to 130 kbps. The 5 of promise 3 are 1.01 to 1.42 s.

**7. The report did not finish in four minutes,** since it compared each participant with 5,646 entries for faults, most from other generators. It now takes 75 s. Such an entry could also end a rejoin's deadline early, so the check is stricter now.

Before these findings I expected the store or the replacement of standbys to be the limit. The store was 87% idle during the loss. Standbys were dropped 27,000 times after it, to replace Europe's and to prepare the moves.

## What was traced afterwards

These come from `controltest` with 24 nodes, 4,440 members and 720 rooms, in which one of three regions falls silent and the store is down for 3 s. The run's logs were gone, and four cores cannot saturate a real store as 260 nodes did. Nothing here changed the code.

| Observation | Cause |
|---|---|
| The first claim took 3.4 s | The store's leader was in the lost region. Counted from the timers: 1.1 to 2.2 s until a member campaigns, 0.6 s for the votes and its first commit, and then a probe, a read and a write of 0.2 to 0.4 s each. |
| The median claim took 4.4 s more, with the store 87% idle | That mean includes the members that were cut off. The two in America had 0.7 of 4 cores idle. In the model, the first second after the store's return has 240 claims, 2,014 other writes and 1,945 reads. The other writes are probably the resumes of the lost gateways' clients and the new standbys. A claim passes only its own node's writes, and not those in Raft's log. Resumes now [wait for the claims](claims-before-resumes.md). |
| 42 rooms were recovered without their standby | [Fixed](bugs/query-over-a-new-connection.md) since. |
| Standbys were dropped 27,000 times | The model drops 656 for 720 rooms, all within 2 s, and none later: every room that had a standby in the lost region must. That would be about 11,000 in the run. The 4,426 moves, at two or three each, and Europe's return can explain the rest. |
| America took 313 participants a node, and India 224 | The model gives 370 and 185. Below 30% utilization a node reports its limit as its capacity, which was 900, and far standbys overflow to the next region only at 60% of that. The kernel's tunnels and stolen time, which took most of the CPU, are invisible to the node. **Open.** |

Overflowing at 60% of 220 a worker would give about 296 and 250, by arithmetic, and an even split 282. So no placement would have fitted those machines, and it was not built. The next run must set `sfu.max_participants` to what its machines carry.

`TestFaultsDoNotSpreadAmongNodesWithLimitedCPU` failed on 3 of 16 other seeds, each time by 3 to 5 new sessions and with no takeover from a healthy node. The hung owner has the longer timeout of 450 ms, and a saturated standby then needs about 0.35 s for its promotions; once the second standby overtook it.
That exceeds the 700 ms after which the scripted clients ask for a new session. The model runs promotions on the control loop, and its clients never keep their session, unlike the SDKs. So no fault spreads, but the test depends on its seed. [A correction of the model](replaced-tests-easings.md) lowered that to 1 in 57.

`TestFaultDuringASurgeDoesNotSpread` has the five faults of [the earlier trial](optional-changes.md#63-nodes-in-controltest) on 9 nodes, and `-surge-nodes 21` gives 63. A region that returns without a restart counts as unreliable for 2 minutes, so its calls return only then, and not within 60 s.

## The second run

### The questions

1. Do 400 nodes and their gateways now survive the loss of a region? One machine cannot saturate 29 gateways with 25,000 resumes, or a store with 260 nodes' claims.
2. What did the work on joins, takeovers and claims gain at that size, and what does the store's uncompressed traffic cost?

The pool gives 2,048 cores at most. To let the survivors carry Europe's calls, most American nodes get a third core, and the admission limit is 170 a core. That leaves fewer spare machines.

### The run

Commit bb57e8a3, seed 27011046: 73,518 participants in 12,203 rooms, 400 nodes, 29 gateways, 5 store members and 134 generators, on 475 machines. With its rehearsal it cost 567 core-hours. [The table](where-the-time-goes.md) has the times.

Two mistakes of mine limit it.

- **The scenario was shortened from 255 to 157 s.** The machines took six minutes to start, and I wasted two more on a layout that a closed pipe had cut off. The early joins came over 45 s and not 65, and the surge at 50 s. The faults came at 55, 77, 84, 102, 109 and 120 s, and Europe returned after 25 s. So every fault had less time to settle, and the run ended 12 s after the return.
- **The records of 54 generators are lost.** I repeated `fleet collect` in a loop while the machines were being destroyed, and each call replaces the results. The clients' figures cover the other 80 generators, with 43,929 participants, merged by a build that accepts missing shards. The servers' logs and metrics are complete, except one store member's metrics.

**Nothing collapsed. At 154 s the surviving nodes had all 73,518 participants, and the checker found no violation among the 43,929. But the run is not valid:** 463 of those had an outage of over 3 s that no injected fault explains. No generator of the 104 with a log fell behind.

| | First run | Second run |
|---|---|---|
| Without media at the end; never admitted | 18,348; 1,124 | No dropped call; none |
| First audio in the surge, p99 | 3.07 s | 1.80 s |
| A join's commit in the surge, p50 / p99 | 826 / 2,308 ms | 247 / 1,042 ms |
| Rooms taken from nodes without a fault, until the loss | 263, from 19 nodes | 82, from 5 |
| Takeover after the loss, p50 / p99 / last | 0.67 / 1.98 / 14.7 s | 0.28 / 0.66 / 0.89 s |
| Rooms recovered without their standby | 42 | None |
| Claims after the loss, p50 / p99 | 7.8 / 15.2 s | 7.8 / 13.4 s |
| Moves after the loss | 4,426 | 1,618 |
| Audio gap over all faults, p50 / p99 | | 614 / 1,351 ms |
| Affected clients that restarted ICE | | 14 of 16,615 |
| Worst-1% stall; audio loss | | 25%; 23% |

The second run had 20% more cores in the surviving regions and a shorter period before the loss, so not every gain is the code's.

### Findings

**1. India inherited almost nothing, and America's small nodes were saturated.** The medians went from 190 to 198 participants in India, from 212 to 353 on three American cores, and from 147 to 285 on two. Those last had 9% idle CPU at the median, and the worst none.
A far standby reported the calls of both other regions as what it would inherit. See [the bug](bugs/far-standby-counts-two-regions.md). The first run had shown the same, and I had blamed its admission limit.

**2. The outages were on saturated machines.** I listed them for 16 generators: 91 members of 25 rooms. In 17 rooms, the member's own machine had under 10% idle CPU. I traced four of the other eight, and each had another section on such a machine.
Those nodes paused video, which is two thirds of the worst 1%'s stall. A node cannot see the CPU that the machine's tunnels take, so it also received rooms while it was saturated.

**3. The claims were as slow without an election.** This time the store's leader survived, so each commit needed India, 200 ms away. Claims committed at 175 to 860 a second, in batches 3 to 4 s apart on one node, while the leader was 23 to 60% idle. The database grew by 80 MB in 8 s, twice as fast as in the surge.

**4. Five nodes lost rooms without an injected fault.** Three had 50 to 78% of their CPU time stolen at that moment. The other two are not traced.

The budget allows no third run, so the fixes that followed have run only in the model.
