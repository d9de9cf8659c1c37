# A drain exited with the last copy of a room

**Found by** the fault search, with seed 71005543: every store disk was wiped, and every node was drained 240 ms later. The rosters were lost, although every node had left in good order.

**Cause.** A drain ended as soon as no other node could take a room. It did not ask whether the store still had what the node held in memory.

**Fix.** Before it ends, a drain reads the store, which reveals a loss, and waits until its copies are written back. A node without copies does not wait. Nor does one whose peers reach the store, since they would report a loss.
Waiting only when no other node runs was rejected: a former standby can have the only copy while other nodes run.

**What remains.** The drain still ends after 20 s, because service managers kill a process that takes longer. Nodes have no disk for their copies.

**Cost.** One read. While the store is down, a drain takes 19 s where it took under a second. Its calls move as early as before.

**Tests.** `TestDrainWritesRoomsBackBeforeItEnds`, `TestDrainWithoutTheStoreEndsAtItsTimeout` and the scenario `every-node-drains-after-wipe.yaml`.
