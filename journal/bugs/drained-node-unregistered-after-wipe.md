# A drained node with rooms did not register again after a wipe

**Found by** an independent tester (a model), as a lead. On real processes: the only node was drained with `admin drain`, the store was wiped, and the gateways were replaced.
40 s later `GET nodes` was empty, the gateway was not ready, and the members could neither resume nor leave.

**Cause.** `registerSelf` did nothing from the start of a drain. The rule that a drained node stays registered while it has a room only delayed the deletion of its record.
A drained standby that had unregistered and then took a room over had the same defect.

**Fix.** A draining node writes its record whenever the registry lacks it and the node has a room, unless it is unregistering or about to exit.

**Cost.** None.

**Tests.** `TestDrainedNodeWithRoomRegistersAgainAfterWipe` and `TestDrainedNodeRegistersAgainWhenItGetsARoom`.
