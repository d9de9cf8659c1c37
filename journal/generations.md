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

**Problem.** A paused owner returned after a wipe and reported its roster. The room's final holders had restarted in turn, or had expired their copies,
so the ended room returned with a removed member (`stale_report_test.go`).

**Choice.** The final state outlasts every earlier copy.

- The header lists `DroppedHolders`. Exposure records cannot serve, since they end when the clients acknowledge. The list delays no answer, release or deletion.
- An ended room's copy stays while the list is not empty. After the retention, its node dismisses the listed grants itself; an acknowledgement restarts the retention, and a retirement does not.
- A drain sends every ended room to a peer, as a released `Replication`. Rooms with an empty list go too, because a dismissed node keeps its copy for 10 minutes.
  The drain awaits no reply, and is extended only while more than one batch of rooms with a list is unsent.
- A report omits rosters that have expired since the last sweep. A margin of one sweep on the final copy was tried first, and failed `TestUnreportedRoomEnds`.

Rejected without a trial: to ignore the report of a node that was silent, which loses a live room whose only surviving copy it has; and to keep the room owned,
which costs a replication each second for every room of a crashed node.

**Limits.** The final state is still lost if its nodes all crash or stop together, or drain with no reachable peer; that is the documented loss of every copy.
A standby that fails just before the release, and so is never dropped, is not listed. A peer that has a later meeting of the name ignores the earlier one's handover.
