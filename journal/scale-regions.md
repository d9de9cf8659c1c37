# The peak on 400 machines in three regions

## The question

Does a fault spread among 400 nodes that each have their own CPU? One machine cannot say: 400 processes share its cores, so any burst stalls them all.
The control plane, the detector and the regions are new since the runs of [scale.md](scale.md). In particular:

1. Does the crash of a node with 120 rooms, or a silent failure, cost a healthy node its rooms?
2. Can a store whose members are up to 200 ms apart commit 20,000 joins in 10 s?
3. When 140 nodes fall silent at once, do the 260 others take 25,000 participants without a cascade, and what does the region's return cost?

The rehearsals have 20 nodes, to test the scripts, and 100, the smallest size at which the registry has several cells.

After the run of 400, a new question: was the false media fault its only feedback loop? 180 nodes on 255 machines answer that, since
the machines' network keeps every path open up to that size, and the generators can have 550 participants each instead of 950.

After the run of 180: does TCP's loss-based congestion control limit a store that spans regions? Five store members, with signalling-only joins, answer that.

Since the run of 180, the store has [flow control](store-backlog.md), and clients report silence to a standby in another region. After the loss of a region on separate machines,
does the store now keep committing, are all rooms claimed, and how long does the takeover take? One machine cannot say: its emulated links have no congestion window, and it cannot carry 180 nodes with media.
A repetition of the run of 180 with a new seed answers that. A smaller cluster would not have the backlog.

## Method

[manual.md](manual.md#separate-machines) has the results. Each machine ran one process and injected its own faults from a fixed timeline, isolation by a packet filter on the product's ports.
It also logged its stolen CPU time and its pauses, and sent every other machine an echo each 15 s, which measures the network apart from the product.
The generators had no delay to any server, and added the distance themselves (`load --region-networks`), since a room cannot span generators.

| Run | Commit | Core-hours | Finding |
|---|---|---|---|
| 20 nodes | e58860a0 | 13 | 1 and 2 |
| 100 nodes | 98ff9cab, with the change of finding 3 | 59, and 26 for a start time that had passed when the files arrived | 4 |
| 20 nodes, with sections | efddbb5d | 11 | 5 |
| 400 nodes | 00459045 | 453 | 6 |
| 180 nodes | 2568540a | 172 | 7 |
| The store, twice | 2568540a | 15 | 8 |
| 180 nodes again, of which 178 started | 2379590c | 219, and 5 for a rehearsal on 11 nodes | [9 to 13](#the-second-run-of-180) |

Only 500 machines were available, so the run of 400 had 77 generators instead of the 100 that I had planned. That was the wrong thing to cut: their networks saturated. Five of the 400 nodes never started, because their machines did not reach the first one.

## Findings

**1. Far standbys were uneven.** After the loss of Europe, four American nodes inherited 335 to 412 participants each, three got 55 to 119, and India none. Each node watched its three ring neighbors in another
region, and the gaps of a hash ring are uneven. Neighbors now go by relative rank, and a node reports how many remote participants it backs. In `TestNodesShareTheLossOfARegionEvenly`, rooms for each node went from 0-33 to 9-15. The two parts were not measured apart.

**2. A nearly full region replaced standbys without end:** 20 a second on six nodes, since a measured capacity varied between 300 and 400. A successor must now stay under 85%. There is no test for it, and no clean measurement: the next run had other machines.

**3. Reports of silence grew with the square of the cluster.** `BenchmarkRegionLoss` sent 72,000 room names with 24 nodes a region, which extrapolates to 90 MB at full size. A report now names owners, and is paced by its size. Not measured again.

**4. The nearest region took everything up to its limit.** America had 422 participants a node beside India's 181, and 4% of all audio was lost. Load now outweighs distance from 60% of capacity. With 180 nodes it was 353 and 233, on other machines.

**5. An overloaded node stayed overloaded.** One with 464 participants dropped 17,000 packets a second for 70 s. Overload slows ICE restarts to four a second, and no room moved before they had ended.
A slow machine also found no peer with 30% fewer participants. Both cases of `TestSlowNodeMovesItsExcessAfterATakeover` failed before, and now end in about 11 s.

**6. Two clients could empty a node.** A node reported an unreachable port at the second client that reached only a standby, however many others worked. It then moved every room, even to full standbys.
From 85 s a third of the generators lost or delayed packets. 42 nodes reported a fault in the next 10 s, and 96 in the following. The rooms took their bad clients along, nodes held up to 1,305 participants against a limit of 600,
and gateways stopped answering. It had not recovered at the end. My first guess was the moves of finding 5; the logs showed a fault at the source of most moves.
A finding now needs one more failed client for each 16 that work, and rooms with media move only to free capacity. `failed_clients_test.go` reproduces both halves.
The run of 180 had four such reports and no cascade, but its generators were also far healthier, so it does not prove the fix.

Not traced in the run of 400: 2,607 DTLS handshakes that failed on a signature (153 with 180 nodes), each followed by a new session; and one miss of promise 3.
The violations of promise 2 that the reports list are packets too old for the checker's history of nonces. With 180 nodes they came only from the two generators whose echoes took up to 5 s. That suggests the network, and does not prove it.

**7. The store's writes timed out for a minute after the region's loss,** at nearly every node, although its members had spare CPU and its database grew by 2 MB a second. The quorum then needed India, 200 ms away.
Three rooms whose owner and standby had yielded to each other could not be claimed. The same sequence recovers at once in `controltest`. It [no longer occurs](#the-second-run-of-180). Writes of that minute are claims and two or three changes of standbys for most rooms.

**8. CUBIC cannot carry the surge between regions.** I guessed that it explained finding 7, but those machines use BBR. With CUBIC, 0.2% loss allows about 440 KB/s at 90 ms, and 21 to 27% of the surge was admitted in 40 s.

| Option | Admitted | Verdict |
|---|---|---|
| BBR, by `deploy/systemd/steadycall.sysctl` | All | Chosen. An unprivileged process cannot select it for its sockets unless the host allows it. |
| A request waits for up to 10 s while its member's revision rises in the same term | 30% | Reverted; it is the commit "Let a store request wait while its leader commits". It may still help finding 7, which has a smaller backlog. |
| A bound on each node's writes in flight, with claims first | | Not built. A store with a backlog now commits writes that have timed out, and gets them again. It was [built later](store-backlog.md). |

## The second run of 180

**The store keeps committing, every room of the lost region gets a new owner, and the takeover takes 0.52 s at p50 and 0.86 s at p99. The run is invalid, and has violations of promises 2 and 4,** all on one generator.

It had seed 9207, `--scale 0.45`, an MTU of 1,500 bytes, and the first run's machine sizes, limits and fault targets. Europe's servers still reached each other, as in the first run.
In both, the store's leader was in America at the loss. The script was written again, and samples each second. Two American machines did not receive their files, so 178 nodes ran.
The first start was aborted before any fault: the command waited for those two machines, and arrived after the start time.

Each column is one run. **The second had better machines:** nodes lost 6% of their CPU time to other guests in steady calls, against 12%. So the gains in latency and quality cannot be attributed to the code.

| | 2568540a | 2379590c |
|---|---|---|
| Participants | 33,177 | 33,393 |
| Generators with over a fifth of their probes late or lost | 3 of 60 | 1 of 60 |
| Failed write requests of the surviving nodes, from the loss to the end | 8,581 | 11, all within 3 s of the loss |
| Takeover after the loss, p50 / p99 / last | 0.64 / 1.16 / 2.3 s | 0.52 / 0.86 / 1.3 s |
| Rooms recovered without their standby after the loss | 74 | 12 |
| Loss of the region: the median node's audio gap, p50 / p99 | 0.90 / 1.28 s | 0.78 / 1.14 s |
| Lost nodes with an audio gap over 1.5 s at p99; the longest gap | 20 of 57; 12 s | 12 of 58; 23 s |
| Affected members that restart ICE | 92% | 73% |
| Time until 98% of the participants have a standby again | 15 s | 13 s |
| First audio at p99: in the surge; 10 to 20 s after the loss | 3.1 s; 4.2 s | 2.4 s; 2.9 s |
| Never admitted / refused at first | 0 / 5 | 0 / 116 |
| Crash of the large node: rooms; gaps at p99, audio / video | 143; 569 / 850 ms | 175; 385 / 462 ms |
| Silent failures: audio gap at p99 | 548 to 1,045 ms | 523 to 848 ms |
| Rooms taken from nodes without an injected fault | 994 | 174 |
| Mean stall / audio loss | 2.5 / 2.3% | 1.4 / 1.2% |
| Calls without media at the end; unread rosters | 18; 96 | 0; 0 |
| Violations of promise 2 / promise 4 | 83,693 / 1,078 | 3,233 / 167 |

**9. The store has no backlog after the loss.** Its revision rose by at least 88 in every second, and by 320 a second in the busiest four. No member had over 47 proposals pending.
A transaction took 0.18 to 0.27 s on average at the American members, which is the round trip to India, and 0.42 to 0.48 s at the Indian member.
From 192 to 200 s that member received 6.5 MB of Raft messages a second, and 1.1 MB a second on its interface. So compression may explain the result without the window; they were not measured apart.

**10. All 2,617 rooms and sections of Europe got a new owner, but 12 of them late or twice.** Standbys took 2,614 within 1.3 s. Three were recovered without a standby, after 6.0, 6.0 and 9.4 s.
Nine that a standby had taken were recovered by another node 2 to 8.5 s after the loss, eight of them in India, and the standby then yielded. **Not traced.** The recovering node still named the European owner, which suggests that the standby had not claimed yet.
A takeover's log line precedes its claim, and the time of the claim is not recorded. That the claims committed follows from the writes that no longer fail, and from the final rosters, which were all read and correct.
On the 59 healthy generators, 25 participants had no media for over 3 s or a rejoin of over 5 s. The ten that the reports name lasted 3 to 10 s, and at least five were in those 12 rooms.

**11. One generator has every violation.** From about 140 s it lost over half of its CPU time to other guests, its event loops lagged by up to 1.1 s, and its echoes took up to 28 s. 548 of its 557 participants had an outage; that and the lag make the run invalid.
The five violations of promise 2 that the report lists are packets too old for the checker's history of nonces. Those of promise 4 reach 343% of the estimate in a window of 2 s. Delayed packets would explain both, which is not proved.
All 138 DTLS handshakes that failed on a signature were in its rooms too, and are still not traced. The other 59 had a mean stall of 0.5% and an audio loss of 0.6%.
Of the 174 needless takeovers, 10 were by cut-off European standbys in that generator's rooms. The other 164 were from nodes that had lost 32% of their CPU time or more.

**12. A gateway inherits all clients of a killed one, and keeps them.** When one of five in America was killed for 8 s, the next went from 3,000 connections to 5,900, in both runs. After the loss it had 7,700, against a limit of 7,500 from the machines' open file limit.
It made all 116 refusals, while the restarted gateway had 2,200 connections. All of those clients were then admitted.

**13. Standbys are still replaced a minute after the loss.** 7,598 were dropped in the first 35 s, against 11,278, and 4,826 in the next 35 s: in 1,352 rooms, up to 20 times for one, and nearly all by American owners.
The first run's stalled store hid this. It had not ended with the run, and the store still committed 140 transactions a second, against 44 in steady calls. Over 99% of the participants had a standby meanwhile. It resembles finding 2, and is **not traced**.

## Not done

- A valid run of 400, and a run of five nodes on the same machines for the comparison of gaps.
- A valid run of 180. One generator in 60 on a bad machine prevents it; spare generators, chosen by their stolen CPU time, would help.
- The loss of a region costs 73% of its clients an ICE restart, since their gap is near the watchdog's 0.9 s.
