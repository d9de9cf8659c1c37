# A write could hide a loss of the store

**Found by** the search over store losses at commit a0b6490: seven stale reads and one lost change in 10,000 schedules.
[Five more races in a restoration](../store-recovery.md#five-more-races-in-a-restoration) has the causes, the options and the fixes, which are now in the product.

**Cost.** One read before the first write after a failure, one more key in each read, and at most one failed write after a reconnection.

**Tests.** Those of `internal/cluster/restoration`, and `TestWriteDoesNotReachAStoreThatRestartedUnnoticed`.
