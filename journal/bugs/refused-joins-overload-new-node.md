# Refused joins moved every room onto one new node

**Found by** an independent tester (a model), reviewing the fix of [the rolling restart's overload](rolling-restart-overloads-node.md).

**How it showed.** Six nodes with a limit of 150 were full. A seventh started, and each of 119 rooms got a join. The new node then owned up to 714 participants,
and 492 of them 25 s later. Before that fix, the peaks were 198 and 360.

**Cause.** Each refused room compared itself with the destination's last reported load, which lacked the pending moves of this owner and of all others. The destination accepted every handover.

**Fix.** The handover of a relocation is optional: the destination, which alone knows its present load, refuses it if the room would exceed its capacity.
The owner has not stopped forwarding, and ends the move once the refusal answers its latest message. Drains and moves away from a fault are never refused.
A refused join also starts no relocation while over a tenth of the owner's participants are relocating. That bounds the ICE restarts, and leaves the destination capacity for the joins.
The original case, with two audio members in each room, now peaks at 130, with 16 moves instead of 119 and no rejoin.

**Tried.** The owner's limit alone gave a peak of 124 in the original case, but 166 in the test with rooms of 30, because owners do not see each other's moves.

**Cost.** Two fields in the replication protocol, which older nodes ignore: they accept every handover. A refused room may need another retry of its join before it moves.

**Test.** `TestRefusedJoinsDoNotOverloadNewNode`, which fails with 324 and 166 participants without the fix.
