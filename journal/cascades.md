> Commit a0b6490 has the code of the passages that it added to this entry ("Handshakes, redials and full standbys").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/cascades.md` shows the passages.

# Why a busy node looked hung

The valid 400-node run ([scale.md](scale.md)) had two cascades. Their fix, c4702f1, was unproven, because neither the simulator nor 140 machines
reproduced them, and there was no budget for another run. [docs/results.md](../docs/results.md#on-separate-machines) has the current figures.

## What the logs say

The second cascade had no injected fault, and the same cause as the first. One machine lost 55% of its CPU time and was 95% busy. Its stalls had given it the
450 ms timeout, so the gateways gave it up before its standbys did. It went from 31 to 207 peer connections, and the next two victims, both its standbys, from 14 to 198 and
from 21 to 284. They were taken over 0.19 and 0.35 s after it. A smaller one at 147 s, which I had missed, took five more nodes, with 77 to 117 connections on the three that I looked at.
Standbys come from one registry cell of about 50 nodes, which probably is why the cascades stopped at 35 and 50.

The one violation of promise 3 was in a room that changed owner at 165.50, 166.20 and 166.75 s, after a fault at 165.01 s. Its first two heirs were the first two victims. The shard's record
was not kept, so the rest is inference. The promise's clock ran for 1.24 of the 2.2 s until the rejoin, so the speaker began at about 165.97 s. A stalled owner never listed that speaker, and the
SDK set no audio deadline until the third one did: the rejoin came 0.46 s after that takeover.

## The model

`controltest` now gives a node a CPU. Media takes its share first. The control loop and the handshakes share the rest, output leaves when its cost has been paid, and a first message
waits for a handshake. Costs are from least-squares fits of the machines' busy time in 17,752 samples of that run.

| Cost | Fit | In the model |
|---|---|---|
| A machine without traffic | 0.34 cores | The same |
| A new peer connection, with its segments | 6.8 ms, of which the process had 3.0 | 6.8 ms at each end |
| A new session | 13.7 ms, of which the process had 7.0 | 7 ms, and 1.5 ms for each of four descriptions |
| A TCP segment | 114 µs | The same |
| 180 sessions with light media | 1.06 cores in all at the median, 0.80 to 1.33 for 94% of samples | 3.1 ms/s each; speeds differ by ±25% |
| Inheriting a session, replicating a member, coding a message | Not measured | Guessed: 1 ms, 0.1 ms, 30 µs |

The connection and session fits are confounded, since a cascade has both. With segments as a further variable, a connection costs 2.1 ms and its segments.

Two first attempts failed to cascade. A trigger pause of 170 ms was itself taken over at 191 ms, on the short timeout: the witnesses' handshakes had delayed the reply. That was a second feedback loop, and it
explains the 160 ms pause that was taken over on 140 machines. And with a few loaded nodes among empty ones, the standbys had no rooms to lose. Loading one whole cell gave cascades of the real size:
44 to 62 nodes, 850 to 1,250 rooms and about 350 connections on one node.

## Each change

`BenchmarkCascade` hits the busiest node with six faults in 26 s: twice each a hang after a stall, stolen CPU time, and a hang together with two standbys. The table has the healthy nodes that were taken over, for seeds 1 to 3.

| Code | 2 cores | Rejoins | 1.6 cores |
|---|---|---|---|
| Lookups at random nodes: 544d764 with `maxUnrestrictedNodes` above 400 | 106, 97, 99 | 9,185 to 9,826 | |
| Lookups at four nodes: 544d764 | 4, 11, 10 | 228 to 454 | 38, 65, 32 |
| Also: heartbeats and queries overtake a backlog, and inbound handshakes are paced | 4, 1, 2 | 148 to 773 | 18, 7, 28 |
| Also: witnesses that are connected already, and bursts announced in advance (987f1aa) | 0, 1, 0 | 128 to 417 | 3, 5, 5 |
| That, with 6 standby peers instead of 8 | 10, 1, 1 | 227 to 2,105 | 32, 18, 10 |

So c4702f1 removed nine tenths of the spread, and not the feedback. With 36 nodes of 1.7 cores, and an earlier model that let media starve the control loop, it still lost nearly every node, again and again, in two seeds of three:
a victim's whole load moves to its neighbors, and it gets no work for two minutes. The changes within one row were not measured apart. On new seeds, 11 to 13, 0692294 lost no healthy node with 2 cores, and 3, 1 and 2 with 1.6.
What remains comes only from the third fault on, when up to ten of the 53 nodes have been emptied and the others carry their load. Most rejoins are those of rooms that lost all three holders.

## On real processes

One node shared a core with busy loops, and a client of the mesh sent it a heartbeat every 20 ms. The figure is the longest silence.

| Burst | Share of the core | d7828ec | Paced, with urgent heartbeats |
|---|---|---|---|
| 300 TLS connections at once | About a seventh | 428, 487 ms | 36, 81 ms |
| 180 joins with audio in 50 ms | About a seventh | 115, 59 ms | 97, 173 ms |
| 360 such joins | About a tenth | 441 to 703 ms | 341 to 1,152 ms |

Pacing served only 90 of the 300 connections; the others were closed after 1.5 s, and would dial again. That is acceptable only because nothing opens that many any more.

The joins did not improve, so such a node now reports the burst, which selects the 450 ms timeout. About half of that silence is the worker's own backlog: replies that did not wait for it took 177 to 301 ms.

| Option | Verdict |
|---|---|
| Let the datagrams of DTLS handshakes pass one by one through `runtime.Gosched` | 454 to 539 ms, and 220 to 1,002 ms without the worker. No clear gain; removed. |
| Pace rejoins like first sessions | No fixed rate suits both a fast and a starved machine, and it delays every mass rejoin. Not built. |
| Heartbeats over UDP, answered by the media worker | Independent of the control loop and of TCP. It needs a new path between nodes, its own authentication, and a second detector for a hung control loop. Not built. |
| Pace the handshakes of gateways too | 400 nodes announce themselves to a restarted gateway at once, and their replies would wait behind those dials. Nobody takes a gateway over. Not built. |

## Handshakes, redials and full standbys

Replies later left the control loop ([failure-detector.md](failure-detector.md)), and then waited only for the other runnable goroutines.

**DTLS handshakes now join the run queue one at a time.** That is the option which had shown no gain above, when the control loop was the longer wait.
In `BenchmarkSocketDelayInBurst`, a socket's reader waited 84 to 134 ms behind 300 handshakes on one processor, and now waits 10 to 19 ms. The burst takes
198 to 265 ms instead of 143 to 217; the machine was busy. A semaphore held during the computation was rejected, because pion does not say when a flight
is finished, and one stuck handshake would stop all joins. Replies on a socket of their own were therefore not built.

**A mesh handshake that times out doubles the next one's timeout**, from 2 to 16 s. A delay between dials was rejected: a node that has just recovered would look
hung for the rest of that delay. The overload with 73,000 failed handshakes was not repeated, so this gain is not measured.

**A full peer now ranks below one that has once stalled.** In seed 20, a node with 304 members and a capacity of 279 was the first standby for 177 more.

| `BenchmarkCascade` at 1.4 cores | Seeds | Needless takeovers |
|---|---|---|
| Before | 11 to 16 | 30, 17 and 2; none in three |
| With the handshake changes, which the model copies | 11 to 26 | 54 and 1; none in fourteen |
| With the new ranking too | 19 to 26 | 45; none in seven |
| Later code, on new seeds | 31 to 46 | 43 and 2; none in fourteen |

So the ranking shows no gain beyond the noise, and the goal of none is missed. The figures 54 and 45 were traced. Each is one node, at the fifth and sixth fault, that had inherited
9 to 17% more than its capacity. Its replies were half a second late. No further node followed it.

On ten real machines, each restart of a node caused about 200 standby replacements, since an empty node becomes everyone's first standby. That is what refills it
at the next failure, so it stays.
