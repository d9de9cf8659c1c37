# The peak on 400 nodes

[docs/scale.md](../docs/scale.md) has the figures. The simulator had passed full-peak.yaml before any of the three failures below was found.
All three are feedback loops through a resource that it does not model.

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

## Not done

- 400 processes on one machine. Its load average was 50 to 80 from other work, and an idle standby costs a tenth of a core.
- 60 nodes with full media, which would have cost the budget of the second rehearsal.
- Most of the stall at 400 nodes is video paused for lack of bandwidth, also on 20 Mbps links. The estimate seems to fall on delay in the servers' network
  while little is being sent. It was not investigated.
