> Commit a0b6490 has the code of the passages that it added to this entry ("Rehearsals after the failover redesign", "The third run on 400 machines").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/scale.md` shows the passages.

# The peak on 400 nodes

[docs/results.md](../docs/results.md#on-separate-machines) has the current figures. The simulator had passed the peak before each of the four failures below was found.
All are feedback loops through a resource that it does not model.

## Sizing

The machines' tunnels cost about 60 µs a packet, all included. Full media at 15 rooms a node took 60% of 2 cores, and at 30 rooms 58% of 4.
400 such nodes and their generators need about 4,000 cores, and 2,048 were available. So the head count stayed and the media shrank.

| Media at 30 rooms a node | Packets/s, in + out | Busy share of 2 cores |
|---|---|---|
| Two 180p cameras in each room, 14 generators | 24,000 | 58% |
| One, 193 generators | 20,400 | 63% |
| One in every fourth room, 193 generators | 15,500 | 54% |

I expected CPU to follow packets. It also follows the number of peers, probably because each tunnel then batches less.
I also expected the first packet on an idle tunnel to matter; it took 20 ms.

## 1. One crash took 45 of 60 nodes with it

First 60-node run (0c4c3d1): a node with 129 rooms was stopped. Within 5 s, 45 healthy nodes had been taken over. The run had 1,693 needless
takeovers and 1,440 rejoins, and 400 of that node's 712 clients rejoined.

My first guess was media overload of the eight standbys. But one of them was at 16% CPU, and six were taken over 0.72 to 0.75 s after
their own takeover: the 500 ms before the ICE restarts, plus the 200 ms timeout. One restart is two offers and an answer, about 70 KB between node
and gateway. 85 of them at once are 5.5 MB, and heartbeat replies queued behind them. Each victim's standbys then did the same.

| Change | Gain alone |
|---|---|
| Compress offers and answers between processes, each by itself | An offer goes from 24,616 to 2,186 bytes |
| Pace the restarts across the node | Not measured alone |
| The 450 ms timeout for an owner that is recovering or slow | Not measured alone |

Together: no node failed after a crash with 117 rooms, and none of its 678 clients rejoined. The media was also a quarter lighter in that run, so the
changes and the load are confounded. There was no budget for a run for each. Compressing the whole stream was rejected without a trial: it needs a
context for each connection, and would put users' text and SRTP keys into one.

## 2. The weakest node became everyone's standby

At 400 nodes (b7f57dd) 22 machines that lost 30 to 69% of their CPU time were taken over, some again and again. One of them, once emptied,
was the least loaded peer of all its neighbours. Standby rebalancing gave it 219 rooms; the median was 25. When the 127-room node crashed, it inherited 27 rooms and was
itself taken over 0.8 s later, before those had new standbys everywhere. 155 of the 795 clients rejoined, and 29 violations of promise 3 were counted.

The existing mark for a stalling node lasts 2 s, and the takeovers came 10 to 50 s apart. Now a node that loses a room unplanned, while alive, ranks last as owner and
standby for two minutes. On 60 nodes, needless takeovers went from 34 rooms on three machines to 9, and standby replacements from 1,511 in 240 s to 699 in 165 s.
Those were other machines and one run each, so this is weak evidence. The 400-node run could not be repeated.

A partition of four nodes took 26 s to reach all machines, so for a while it was partial. 69 of one node's 109 clients rejoined.
The gateway's failure was delayed past the end of the run.

## 3. The store collapsed at 1,400 nodes

A simulation of 4,000 nodes and 720,000 members reached 7 of its 14 virtual seconds in 32 CPU-minutes, since the control plane runs on one thread. I stopped it.
4,000 real idle processes on 20 machines told more in three minutes.

1,000 nodes were stable. While the next 1,000 started, the count stuck at 1,394 for the remaining 100 s, with each store member at 2 to 4 cores and up to 4 GB,
and reads timed out. From the code, the loop is this: a late probe makes a client change member, its watch restarts with a snapshot of the whole
registry, and the snapshots delay everyone's probes. A node that did not see its own record also wrote it again, to every watcher.

With a random delay before a new snapshot (10 ms for each record) and a conditional registration, 2,000 nodes settled in 20 s. The two were not measured apart.
At 4,000, 3,968 were visible after 90 s and reads still timed out. Not tried: resuming a watch from its revision, and letting a node watch only its part of the
hash ring, which would remove the square.
The second was built later; see [control-traffic.md](control-traffic.md).

## Making the second 400-node run valid

The first (b7f57dd, 967 machines, about 600 core-hours) was invalid: 6 of 543 two-core generators lagged. In its samples, all six had 33 to 49% stolen time,
and most bad machines showed it early.

| Change | Effect |
|---|---|
| 120 generators of 8 cores instead of 543 small ones | About the same CPU for each participant, but a stolen share saturates no loop. The worst lag p99 went from 221 to 20 ms. With 584 machines, start-up took 6 minutes. |
| A 15 s test load, and the worst 40 machines left idle | The 97th percentile of stolen time on nodes went from 26% to 14%. It misses machines that turn bad later. |
| Isolation by the machine's packet filter | Exact to 20 ms. The first run's partition took 26 s to reach all machines. |
| 3 or 6 generator loops; 1 or 2 workers on 2 cores | No clear difference, on 60 nodes. |
| A node spreads its standbys over one peer for each 40 participants | The 137-room crash went to 19 nodes, with no rejoin; the 127-room one had 155. Rooms also gained a second standby, so this is not its own gain. |

The planned cost was 477 core-hours, and it took 436. All runs of the day took 662: 34 for two rehearsals, 28 for two of 4,000 nodes, 61 for 60 nodes with full media,
95 for the comparison below with the five-node run, and 7 for one-way faults and a five-node run that I lost to a start time in the past.

## 4. Lookups overloaded the standbys

The second run (aba3d31) was valid, with one violation, 3,166 needless takeovers and 7,959 rejoins. Three of four nodes isolated at 165 s were taken over in 0.2 s,
harmlessly. The fourth got the 450 ms timeout, probably for a slow reply just before. Half a second after taking its rooms, two standbys were taken over themselves, and 35 healthy nodes
followed. At 192 s the same began without any fault, and reached 50.

The samples named the cause: those standbys went from 18 peer connections to about 300. A gateway gives an owner up after 250 ms, before a slow takeover. Then 20 gateways
each asked a random node about each room, and every such node dialled the owner and both standbys. Each victim was slow, so its own takeover was slow too.
[roster-and-placement.md](roster-and-placement.md) had met this for crashes and delayed the lookups by 75 ms; hangs were left out. The 60-node rehearsals could not show it,
since they have only 60 nodes to dial.

| Option | Verdict |
|---|---|
| Delay the lookup until a slow takeover would have ended | Takes 200 ms from the recovery of a double failure, which has none to spare. Not built. |
| Ask the lost owner's ring neighbors, which are connected already | They are the standbys, and the busiest nodes at that moment. Not built. |
| The same four nodes for one owner (c4702f1) | Chosen. Lookups for one room also merge there. Rooms that have lost every holder land on only four nodes. |

On 140 machines, old and new once each, with six slow takeovers: healthy nodes taken over just after a fault went from 3 to 0, the most peer connections from 104 to 59, and the
audio gap p99 from 2,963 to 1,078 ms. The old version did not cascade at that size, so the comparison shows the mechanism and no more. 59 connections are still more than I
expected; witnesses and new standbys probably account for them. The budget had no room for a third 400-node run. [cascades.md](cascades.md) continues this with a model.

## 400 processes on one machine

The first two attempts saturated the 32 vCPUs. In the first, other jobs took 8 cores, only 22,065 of 72,169 were admitted, and with generators 7 s late the checker counted thousands of violations,
which I did not examine. In the second the machine was free, each node had one thread and joins were slower. All but 24 were admitted, with no violation, but the nodes still took
17 cores: 4.4% each, probably for the 50 ms heartbeats, which share one time grid and so wake all 400 together.

After the [cuts in a node's fixed cost](control-traffic.md) they took 14 cores without joins, and gateways, stores and generators 9 more. Six further attempts, none valid:

| Attempt | What happened |
|---|---|
| 1 | Thousands of takeovers from the first seconds. A paused simulation held 68 GB, and the kernel compacted memory for huge pages, 150 times a second. Browser tests ran too. Stopped; huge pages were off from then on. |
| 2 | No needless takeover, through 20,000 joins in 10 s and six failed nodes. After the gateway's crash the generators' CPU doubled and they never finished. Probably 14,400 connections to each of five addresses exhausted the fast range of local ports. |
| 3, ten gateways | Saturated from 64 to 73 s, at the end of the surge: 1,390 needless takeovers, and one violation of promise 3, in speech that began inside that period. |
| 4, seven gateways, a surge of 20 s | A test run used four cores, and the host stole up to one. It saturated at 23 s and for good from 57 s: 7,306 needless takeovers, 19,561 joins never admitted, every final read timed out, and 8, 25 and 43 violations of promises 3, 4 and 5, with generators up to 7.8 s late. I did not examine those. |
| 5, 600 joins a second, half the audio | The host stole 2 to 4.6 cores. Stopped. |
| 6, the same | 6 cores or more were idle until 108 s, which is 120 s after the nodes' start. Then 742 rooms were taken from healthy nodes, and it recovered by itself. No violation, but the generators' lag p99 was 103 ms. |

The Go runtime collects garbage at least every two minutes, so 400 processes that start together probably did so together. I had no time to test that, by staggering the starts or with `GOGC=off`.
200 nodes with a surge of 10,235 in 10 s were valid and clean, with 11 cores idle.

Attempt 4 shows a limit that the rules against bursts do not remove: when every node is short of CPU at once, takeovers only add work, and nothing stops them.

Four runs of `bench/scale/run.sh`, with nothing else on the machine:

| Seed | What happened |
|---|---|
| 4501 | Invalid: the generators had no priority yet, and lagged 224 ms at p99. 2,299 final reads timed out, because every seventh went to the killed gateway's reserved port and hung. Reads now change gateway only after a failure. The script also failed to kill the store's leader. |
| 4502 | Valid and without violation. Four healthy nodes lost rooms. |
| 4503, a surge of 10 s | Valid and without violation. 44 healthy nodes lost rooms; the times were not kept. |
| 4504, the surge 12 s earlier | Invalid: one lag of 431 ms. No violation. 920 rooms were taken at 62 to 63 s, none in the surge, and about 900 more as the generators disconnected. |

Nothing happened 120 s after the nodes' start in the last run, so the guess about garbage collection has no support. The cause of the stall at 62 s is unknown.

## Full media in the simulator

A fortieth of `full-peak.yaml` cost 5.6 ms of CPU for each participant-second, so the whole would take 74,000 CPU-seconds. I estimated 45 GB, since that run's many workers inflated its pools. Huge pages for the heap
(10b29d8, whose subject "--version" is an accident) were the only cheap gain: about 3.3 ms in the first seconds of the full run, which is not a like-for-like comparison. More than 16 partitions
would have cost about 1 MB of pools for each further worker, and the control plane took 3 to 10 s of one thread for each virtual second.

The memory estimate was wrong. The heap reached its limit of 66 GiB at 114 s, just after the surge, and a virtual second then took 4 to 6 minutes, mostly in the garbage collector. I ended the run at 117 s with a
temporary patch that shortens the plan at that instant. It had taken 27,700 CPU-seconds.

It found 80 violations of promise 2. The 20 that the report lists are consecutive frames of one of the 73,256 participants. A sender had been alone in its room, and had lost frame 16 for good. Nobody asked for a keyframe, so its stream stayed blocked. After 256 base frames the
8-bit TL0PICIDX repeated, frame 1040 counted as the successor of frame 12, and the first receiver joined in that very second. 420 runs of that room alone did not repeat it; the number 1040 = 16 + 4 × 256 gave it away.
A test with that history failed the same way. A stream now continues across missing packets for at most 4 s (0692294).

The second run, at 22c77a9 with a heap limit of 102 GiB, finished: 61,400 CPU-seconds, 89 minutes on about 12 cores, and 76 GiB when last sampled. It had no violation.

## Rehearsals after the failover redesign

Each machine injected its own faults from a fixed timeline. Two real-time threads on it logged every pause of over 50 ms, so that a takeover could be matched with a fault or a pause.

| Run | Finding |
|---|---|
| 10 nodes, light media | The all-hands of 300 stayed in one section. Its node shed load for two minutes while others idled: 6.4% worst-1% stall and 96 rejoins in that shard. Sections became smaller, and the next run had 1.5% and 22 in all. |
| 10 nodes, `spread-all-hands.yaml`, two seeds | 11 to 14% mean stall, and 10 and 14 quarantines. I first blamed the detector alone. A UDP echo then showed 0.3 to 2 s of delay into the one generator that held the whole room, at 150,000 packets a second. That is a congested venue, which should move nothing, so a quarantine now needs lost media. |
| The second of those | Four violations of promise 4, up to 111.8% at estimates under 170 kbps. Delay before the link probably moved RTCP and STUN, which carry no send time, into a later window. The limiter now leaves 1,200 bytes of each window unused. A simulated rate limit on the nodes went from 109.9% to 106.9%; the congested run was not repeated. |
| The same with tiles of at most 360p, at 3286be8 | No violation or rejoin. Good links had 0.25% stall and 95.5% quality, weak ones 1.5% and 55%. |
| 60 nodes, at 363814f | No violation or needless takeover. A node with 106 rooms was killed, with gaps of 316 and 501 ms at p99. |

A room cannot span generators, so the all-hands at 720p has no fair run on these machines. A packet filter's drop rule also proved a poor model of loss: it fails the
system call, the node sends the datagram again, and 25% became 10%.

## The third run on 400 machines

Commit 3286be8, seed 8106, 280 s: 399 nodes of 2 cores and one of 8, 20 gateways, 3 stores, and 110 generators of 8 cores. No machine was left out; the worst lost 46% of its CPU time
to its host. The median node was 52% busy at 21,000 packets a second. The three all-hands were placed like any room. The run was valid, and cost 396 core-hours, 151 of them for start-up.

| Time, s | Fault | Result |
|---|---|---|
| 105 | A kill during the surge | Gaps of 316 and 594 ms at p99 |
| 113 | None | The large node had 176 rooms, and its network interface dropped 39,000 packets. It lost 11 rooms, and moved the other 165 in 1.4 s. |
| 128 | A kill of that node | It was empty, so **the crash with 120 rooms was not tested at this size**. I had raised its participant limit too far. |
| 146, 185 | Four hangs; four isolations and the store's leader | 22 rejoins among 1,437 clients |
| 169 | 25% loss | Quarantine after 2 s, and empty after 4 s |
| 212 | 20 nodes lost silently | All 652 rooms were taken over within 0.45 s. Some clients lost another 2 s of audio soon after, which I did not examine. |
| 216 | None | One heir, at 72% busy and 17% stolen time, lost 6 rooms. No pause was measured on it. Nothing spread further. |
| 235 | A gateway's kill | No takeover |
| 248 to 268 | 11 drains | Audio gaps of 301 to 387 ms at p99 |

The failures caused 164 rejoins among 5,286 clients, and no new session. But there were 2,701 further rejoins, three of them with a new session, and the worst 1% stalled 21%.
Three generators had 2,301 of all rejoins. On the one that I examined, bursts hit its rooms on different nodes in the same second. The worst had 21% mean stall, and six more had 1.5 to 4.5%.
The median generator had 0.12%, and the median of their worst 1% was 0.9%. So the cause is probably in the network of those machines, but this run did not measure it.
Nine tenths of the worst stall is a single 180p tile that stays paused. A delay spike of the path thus still lowers the estimate far, and it recovers slowly while little is sent.

The five-node run used the same machines and commit. Its stall is not comparable, because the all-hands of 300, with a weak sender, is most of its video.

## Not done

- A crash of a node with 120 rooms among 400, and full media at that size.
- The slow recovery of the estimate after a delay spike, which two runs on 400 machines have now shown. [A later fix](delay-spikes.md) has not run at that size.
