# A record of each call

## Problem

A bad call left no trace. `GET quality` explained only the last seconds of a call in progress, and only synthetic clients measured stall.
At 72,000 participants a record may cost neither a store write nor work for each packet.

## Who measures stall

| Option | Verdict |
|---|---|
| Only the client | It reports nothing when its link is worst, and it can lie. Kept as a second figure. |
| One sample a second of "is this tile stalled now" (commit a0b6490) | Read 0.77% and 0.67% where the truth was 1.56% and 1.14%. It cannot count a gap in full, and one sample is 1.7% of a one-minute call, which swamps a worst 1% of about 2%. |
| A hook for each frame in the send path | Exact for what is sent, but it adds work to the hottest code. Not built. |
| **Every 100 ms, compare each tile's newest sent frame with the deadline** | Chosen. It runs right after the allocation, whose tiles are in the cache, and measures gaps in capture time as the checker does. |

The estimate against the simulator's checker, in percent: 30 rooms with the sizes and links of `peak.yaml`, calls of 90 s. Nothing was tuned; seed 2 ran on a later commit.

| Links | Mean: estimate, truth | Worst call: estimate, truth |
|---|---|---|
| Good, seeds 1 and 2 | 0.03, 0.01; 0.04, 0.00 | 0.33, 0.10; 0.37, 0.05 |
| A third weak | 0.36, 0.32; 0.38, 0.24 | 1.78, 2.46; 1.96, 2.21 |
| A third weak, one crash | 0.36, 0.32; 0.39, 0.25 | 2.29, 2.27; 2.40, 2.23 |
| All weak | 1.05, 1.20; 1.05, 0.90 | 2.48, 3.25; 2.63, 3.41 |

A frame that is lost after it was sent is not seen, which probably explains the low worst calls. On good links no call was blamed on a link.

## Whose fault

A link is named only on evidence against it: late feedback, a queue, loss, or a pause for lack of bitrate. A gap without evidence is `unknown`.
A weighted majority vote finds the guilty sender in constant space, and names it only if its lead proves a majority.
Samples from a silent client count only once it returns, because a closed laptop looks like an outage. The same rule keeps a node that has lost its network from blaming its clients.

`internal/testbed/sim/diagnosis_test.go` has the truths: narrow and starved links in each direction, 10% loss, a round trip of 300 ms, an outage of 5 s, three kinds of node failure,
a drain, a lack of CPU and of egress, and a room of four sections. Each also checks what the other members' records say.
In Chromium behind a relay with 6% loss and 60 ms, the record read 5.1%, 6.0% and 75 ms.

## Where it is kept

| Option | Verdict |
|---|---|
| In the leave's log entry | Durable, and equal in every repetition of the webhook. Rejected: it about doubles a leave's write, and a further section's record does not exist yet when the leave commits. |
| **In the member's replicated state, then in the memory of the node and its standbys** | Chosen. It needs no message of its own, except from a further section, whose leave waits up to 2 s for it. |

The first version copied an ended call only to the standbys of that moment. `TestEveryChangeIsDeliveredThroughRandomFaults` then repeated an event without its record in 3 of 10 seeds.
A snapshot now carries the calls of undelivered events. In 2 seeds a repetition still lacks it, and the test allows that one difference.

## Cost

On a busy machine, so these are upper bounds.

| Part | Cost |
|---|---|
| Sampling, in a profile of `sim scenarios/node-cost.yaml --scale 0.5` | 13 µs for each participant and second: 5 for tiles, 6 for links, 2 in the control loop |
| Replication | 155 bytes and 6 µs of gob for each replication of a member, which comes every 1 to 5 s |
| Store | Nothing |

Together that is about 1% of the 1,700 µs that a participant costs a second.

## Search

An index would have to follow takeovers, so each node scans its members and its history instead, in steps. On an idle machine with 32 cores, in six runs:

| Benchmark | Time |
|---|---|
| `go test ./test/process -run NONE -bench FindPerson -benchtime 50x`: 12,000 rooms of one member on 6 nodes, without media | Mean 12 to 18 ms, worst 60 ms |
| `go test ./internal/cluster/calls -bench Search`: one node's full history of 20,000 | 0.5 ms for one match, 6 ms if all match |

At the target a node has about 900 members, fewer than the 2,000 here. The gateway's merge of 80 replies was not measured.

## The time between two sessions

In Chromium, an outage of 4 s first read as 1 s: the client had asked for a new session, and no worker samples a member that has none. The control loop now adds that time.
Of two further runs, one read 4.1 s. The other read 1.0 s, and its browser also saw less than half as much stall; why its outage was shorter was not traced.
On a good link with a second of sound in every three, Chromium and Firefox reported no stall and under 0.1% of lost audio.
