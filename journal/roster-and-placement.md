# Roster writes and placement

## Roster

**Problem.** Every acknowledged change must survive any crash, in one order, while store calls time out with an unknown
outcome and 20,000 joins arrive in 10 s.

**One header key.** Owner, standby and version share a key, and every write compares its revision. Separate keys would
let a takeover claim in one round trip instead of two, but no media waits for the claim. One key makes an unknown outcome
simple: repeat the identical transaction, and if it fails, compare the stored header with the one that was sent.

**Staged and committed copies.** A change is applied at once to a staged roster, which decides later changes and counts
toward admission, and to the committed one when the store has it. No rollback exists, because the only failure is to be
fenced. Group commit follows for free: a test holds 300 joins within 20 ms to at most 20 writes.

**The log is the idempotency table.** A leave entry carries the join's request ID, so one retention time bounds both.

**Batching across rooms.** Group commit within a room does nothing for the real surge, where a room of six fills over
ten seconds. etcd accepts nested transactions, each with its own conditions, so the store client nests up to 64 that are
waiting. No room's code changed. `BenchmarkRosterJoins`, three members, 60,000 joins, alternating, on a 32-core machine
with a load average over 70 from other work:

| | Joins a second | Store CPU for each join, all members |
|---|---|---|
| One request for each transaction | 7,645; 6,540 | 634; 588 µs |
| Nested, two requests in flight | 15,824; 17,503 | 266; 263 µs |

Hashing rooms over several etcd clusters was the alternative. It is still possible, since no transaction spans rooms.

## Placement

**The node creates the room, not the gateway.** In the starting design a gateway creates the room by compare-and-swap.
The node must approve anyway, so the gateway asks a node to *locate* the room, and that one path covers lookup, creation,
a released room and recovery from the loss of both nodes. The gateway reads no room from the store.

One race showed only on real processes, as a few joins in each surge that hung for 5 s. A node read a header whose owner had
not yet seen its own claim commit; that owner denied the room, and the gateway ignored the same grant from then on. It now
tries a denied owner again after 100 ms, and the test fixture delays store replies at random.

**Load travels in heartbeat replies.** Load in the registry would be watched by every process, and so grow with the
square of the cluster. The registry changes only when a node starts or stops, and needs no leases.

**Balance.** `BenchmarkClusterSize`: 30 rooms for each node, of 2 to 30 members, joining over 10 s through 4 gateways.
The figure is the busiest node over the median; the goal is 1.3.

| Score of a node | Size hints | 60 nodes | 100 nodes | 400 nodes |
|---|---|---|---|---|
| Reserved participants, best of 4 | no | 1.38 | | |
| Reserved plus twice those present, best of 4 | no | 1.19 | 1.28 | 1.31 |
| The same, best of 8 | no | 1.36 | | |
| The same, best of 4 | yes | | 1.08 | 1.09 |

Without hints, most rooms are placed before their size shows. A room that fills early tends to be large, which is why
counting those present helps. More samples were expected to help and did not, in the one run made: what remains is the
unknown size, not the choice. Without hints the goal is missed at 400 nodes; a later run there gave 1.40, and 1.08 with hints. Moving rooms to even it out was rejected,
because each move costs a gap and a keyframe.

**Control traffic** was 347 messages a second from each node at 10 nodes, where a node has fewer than 8 peers in other
zones, and 480 at both 100 and 400. Each gateway heartbeats every node five times a second, which is the first thing that
would break at ten times the size: 20,000 messages a second at each gateway.

At 400 nodes one crash made about 180 nodes connect to one survivor. Every gateway had looked up every room of the dead
node, a millisecond before the standbys announced themselves. Gateways now wait 75 ms.

**Standbys are rebalanced; rooms are not.** The first version never replaced a working standby, because a room is
unprotected during the ICE restart. That was wrong. A crashed node is down when new standbys are chosen, so it returned to no
duty, and in `peak.yaml` five crashes of the busiest node hit 179, 218, 287, 358 and 417 of 846 participants. Now a standby is
the peer that would be least loaded after the failure, and standbys move toward it. Moving the rooms would only bring their
gap forward.
