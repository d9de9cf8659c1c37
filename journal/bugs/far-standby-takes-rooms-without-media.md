# Both standbys took a killed node's rooms

**Found by** [a rehearsal](../separate-machines.md) without delay between its servers, in which both took 3 of 8 rooms within 2 ms. A model reproduced that symptom for rooms without media.

**Cause.** The far standby skips its wait if no node of the owner's region has answered since the failure. For a room without media, the store's reply completes its proof before any such answer is due.

**Fix.** Every watched node of that region must also be late or disconnected.

**Test.** `TestFarStandbyLeavesRoomsWithoutMediaToTheNearOne`.

The similar report of a paused node with 4,100 rooms has [another cause](second-standby-overtakes-first.md), and no longer shows. With three real nodes on four cores, pauses of nodes with 3,030 and 4,107 rooms moved each room once. The second run's generator fell behind.
