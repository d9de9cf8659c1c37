# A surge was admitted into the failover reserve, and size hints were not kept

**Found by** an independent tester (a model).

**Symptoms.**

1. The hosts of 45 meetings joined three nodes of capacity 90 at once, and five guests followed for each. All 270 were admitted. After a crash, one node had 138.
2. A room with a size hint of 300, on empty nodes of capacity 450, was refused 72 members.
3. After a drain, a room with a hint of 40 was refused 36 members, 56 s into its 2 minutes.

**Causes.**

1. A node counted a peer's room as inherited only after two commits and a replication. By then every node had filled its whole capacity with reservations.
2. A reservation was capped at half of the capacity, and placement did not compare the hint with a node's free count.
3. The standby received the reserved count, but neither its end time nor that it came from a hint. So a takeover set 30 s, which could also prolong it.

**Fix.**

1. Gateways spread new rooms evenly, so a node takes its own unreplicated rooms, divided by the number of possible first standbys, as an estimate of what each peer is about to assign to it.
   A room counts as unreplicated until the first update 500 ms after its claim. Ending that at the standby's appointment left 102 on a node of 90 when store replies were up to 200 ms late.
   A room's own size is left out when it admits a member: with it, a lone new room stopped at 300 on a node of 450, which `TestSlowClientsDelayNobodyElse` showed.
   Checking each reserved member against the reserve was rejected, because it refuses members whose reservation is promised. Asking the standby before each claim would be exact, but adds a round trip to every new room.
2. A hint that fits a node's capacity is reserved whole, and gateways prefer a node that has it free. A larger hint still reserves half, or no node would take the room.
3. `Replication.HintLifetime` carries the remaining time. Earlier versions ignore the field, and a takeover from or by one keeps 30 s.

**Cost.** The estimate counts some rooms twice for up to 1.5 s, so a nearly full node can refuse a join that succeeds at its retry. A room whose hint is over half of a node is refused while no node has that much free.
The estimate is not a bound: it is too low if a surge reaches the nodes unevenly, or if zones have different numbers of nodes.

**Tests.** `internal/sfu/control/reservation_test.go`.

A later tester (a model) showed that the estimate is 0 for a node's first room: three rooms with a hint of 300, started together on three nodes of 450, are all admitted. Counting the room itself would refuse a lone hint over two thirds of a node,
and would still admit those three. `TestSimultaneousHintedRoomsLeaveTheFailoverReserve` is marked as expected to fail.

**Open.** A surge still outruns admission by egress: 300 joins in 1 s are admitted where two surviving nodes carry 200, because nothing predicts a member's egress before it is measured.
[surge-outruns-egress.md](surge-outruns-egress.md) has its later fix.
