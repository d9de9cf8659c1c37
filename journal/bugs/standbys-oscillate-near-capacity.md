# Standbys were replaced without end near capacity

**Found by** a run on 180 machines.

**How it showed.** A minute after the loss of a region, 140 standbys were still dropped each second.

**Cause.** A standby lacked capacity by one sample of a noisy measurement, and its successor had it by another. Nothing limited a room's changes.

**Fix.** [One decision](../optional-changes.md), and the lowest recent capacity for successors.

**Test.** `TestChangesEndAfterTheLossOfARegionNearCapacity` and `TestChangesEndAfterARestartOfAllNodes`. It is not confirmed that those machines had no further cause.
