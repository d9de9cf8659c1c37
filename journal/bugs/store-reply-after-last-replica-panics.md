# A standby crashed on a late reply of the store

**Found by** the search, in one of 50,176 schedules (seed 400460601).

**How it showed.** `index out of range` in `OwnerWatch.readStore`, after a rollback of the store among other faults.

**Cause.** A standby reads the store for evidence about an owner. Its last replica of that owner closed before the reply, which then started another read for the first replica.

**Fix.** A watch without replicas does not check its owner.

**Test.** `store-replies-after-last-replica.yaml` of the search.
