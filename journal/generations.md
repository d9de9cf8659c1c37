# Generations and retirement

**Problem.** After a loss of the store, joins waited 30 s for silent nodes, and then each room waited by its own timeouts (30 s, 10 minutes, an hour).
Revocations needed three copies in memory for 30 days, with scans, handovers and requests to keep them. Seven known issues came from those guesses.

**Choice.** One rule: a generation opens when every earlier node has reported or is retired. Earlier tokens are refused, so revocations need no copies.

| Question | Options | Choice and reason |
|---|---|---|
| Where is a retirement? | A key for each retired process, watched by all; or a state in the node's record | The record. A global watch sends every restart to every node, and needs an expiry. A read that finds another process, or none, is the proof, so a node claims no room before it is registered. |
| How are generations ordered? | A counter or the wall clock; or a list of ancestors | Ancestors. With a counter, an old disk from a later-numbered generation looks like a successor, and every node would discard its calls. An unknown generation only starts another. |
| Which rooms are unreported? | Delete all rooms at the start; a list of names from each node; or the header's revision | The revision. Deleting loses a change that only the store has, and a list is lost with a node that crashes before writing it. |
| How does an incomplete recovery say so? | Write a key into the merged database; or take a new cluster ID | The cluster ID, which the record repeats. It also covers an external etcd's snapshot restore, with no survivor. |
| Does a report seal the copies? | Refuse later copies, as the model does; or write them too | Write them. A copy that misses the opening is found at its claim, and starts another generation, so nothing is discarded. |
| Does `restore` wait for an operator? | Yes; or the command is the assertion | The command. Its documented procedure stops every process first. It waits while it writes, so an interruption leaves nothing open. |
| Where are tokens refused? | At the gateway; or at the owner | The owner. A join can pass its gateway before the loss is known, and a repeated join that has committed must still succeed. |
| Is `/readyz` 503 during the wait? | | No. A load balancer would cut the resumes, and the API that ends the wait. |

**Kept.** `held_rooms` was listed for deletion, but takeovers use it (`bugs/resume-starts-no-takeover.md`). Once a member of an unknown generation resumes, a first
installation creates no room in its first 30 s. Without that, a host that restarts with the store would answer `roster-lost` before the survivors reconnect.
A node that alone cannot reach the store reports through a peer. The first version waited for the repair, so one firewall rule blocked every join.

**Cost.** One lost node that is not retired blocks all joins after a loss.

**Search.** With a third of the faults made wipes or rollbacks of every disk, 1,200 extended schedules (seeds from 890001) all pass. The release fails 13 of
them, but its checker excused no destroyed room. 1,200 with requests (from 880001) had two late rejoins, which waited for a node that was cut off,
and one message that was delivered twice, after its log was lost with the store and its owner replaced.

**Found on the way.** `TestFailureInDistantZonesMovesEachRoomOnceAndInTime` failed on 5 of 8 cluster seeds before this work, and passed on its own.
A standby asked two of three gateways at random, and could miss the one in its zone. It now asks up to four: 0 of 8.

## Outdated reports of ended rooms

The first fix kept an ended room's final copy for as long as a dropped holder might report: a list in the header, dismissals from the archive, a predecessor for a reused name,
and a handover at each drain. Each rule closed one path, and others stayed open. [Tombstones](tombstones.md) replaced all of it.

## The time to open

`go run ./bench/generation` wipes all three store disks under 12,000 rooms on 12 nodes. The figure runs from the new generation's record to the last of 100 joins, on 32 cores that ran nothing else.

| Step | Reads and writes for each room before the opening | Three runs |
|---|---|---|
| Every holder reads the header and the members, and writes. After the opening every owner writes its header. | 5.3 and 2.4 | 13.0, 15.3, 31.8 s |
| Owners go first, 62 headers share a read, an absent room needs no read of its members, and only a differing header is written afterwards | 0.6 to 1.0 and 1.0 | 8.4, 10.5, 12.4 s |
| Transactions that only compare the same key share an etcd request | The same | 3.1, 3.6, 3.7 s, against 7.4, 18.4 and 28.1 s for the second row in the same session, on a contended host |

The counts are from `BenchmarkGenerationOpening`. Its store has no throughput limit, so it predicted a gain of 3.5 times for the second row, and hid the third.
The store's revision showed it: one for each room. Every report compares the waiting generation's key, and the batcher had treated a compared key as a written one.
64 writes in flight for each node in place of 16 gave 1.35 s against 1.69 s for 3,000 rooms on a busy machine. That was not kept, since 400 nodes would queue 25,600 writes.

On a busy machine, a gateway's longest callback fell from 15 ms to 4 to 7 ms with pages of 500 headers and without the garbage collection of the other simulated processes.
A node with 1,000 owned rooms has callbacks of 14 to 20 ms in its ordinary periodic work, and of 21 to 22 ms during the wait. With 120 rooms it is 6 ms.
