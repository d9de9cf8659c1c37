# A node that was lost long before blocked the cluster after a power loss

**Found by** an independent tester (a model).

**How it showed.** A node was killed and replaced at a new address, and nobody retired it. Later every process crashed and returned with its disk. No join succeeded until an operator acted.

**Cause.** The [check for a rollback](../store-restarts.md) awaited every record that was not retired.

**Fix.** It skips a node that the stored state shows as inactive. That node gets no room until it registers again, so it can have committed something later only like a node that first registered later, which is not awaited either. A loss of the store still awaits it, since it may have the only copy of a room. The model of restarts has no registration, and was not extended.

**Cost.** A rollback to that state goes unnoticed while such a node, having returned, is its only witness and is cut off.

**Test.** `TestPowerLossAwaitsNoNodeThatWasLostLongBefore`.

**What remains.** A gateway marks a node inactive after a minute of silence, so one that was lost in the last minute is still awaited.
