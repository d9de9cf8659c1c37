# A node that was lost earlier blocked the cluster after a power loss

**Found by** an independent tester (a model).

**How it showed.** A node was killed and replaced at a new address, and nobody retired it. Later every process crashed and returned with its disk. No join succeeded until an operator acted.

**Cause.** The [check for a rollback](../store-restarts.md) awaited every record that was not retired.

**Fix.** It skips a node that the stored state shows as lost or drained, and that no header names. Such a node can have changed a room only after a later claim, like a node that first registered later, which nobody can await.
A gateway marks the record after 3 s of silence, and a node that runs removes the mark. A loss of the store still awaits the node, since it may have the only copy of a room.

**The first fix was wrong twice.** It used the state `inactive`, which takes a minute, so the tester's script still failed. And it ignored the headers, on the argument that an inactive node gets no room.
The model (`TestRestartSkipsALostNode`, 136,000 states, three mutants) refutes that in six steps: the node may still *own* one, and then commits without a claim or a registration.

| Option | Verdict |
|---|---|
| Deactivate a node after 3 s | Not built. Placement, regions and the node list act on that state. |
| Await only the nodes that a header names | A mutant of the model. An idle node that is up claims the next room. |
| **A mark that only this wait reads** | Chosen |

**Cost.** Two writes for each silence of over 3 s, one at a time for each gateway. After such a restart, each gateway reads every header once if a marked node is missing.
A rollback to a state with the mark goes unnoticed while that node, having returned, is its only witness and is cut off.

**Tests.** `TestPowerLossAwaitsNoNodeThatWasJustLostAndDropped`, `TestPowerLossAwaitsNoNodeThatWasLostLongBefore`, `TestRestartAwaitsALostNodeThatStillOwnsARoom` and `TestRestartAwaitsANodeThatHasReturnedFromItsSilence`.
