# Draining a region stopped the timeouts in every other

**Found by** an independent tester (a model). With every node of one region drained, a member that had vanished elsewhere stayed listed for 10 minutes.

**Cause.** Nodes send no heartbeats to a drained peer, but still expected replies from its region, which therefore looked cut off.

**Fix.** An inactive node counts only if its region was already silent, as after a partition in which the gateways deactivate it.

**Limit.** A node that starts over a minute into a partition no longer suspends timeouts for it.

**Test.** `TestDrainedRegionSuspendsNoTimeout`.
