# Large rooms that started together filled the failover reserve

**Found by** an independent tester (a model), as the remainder of [an earlier fix](surge-fills-failover-reserve.md). Three nodes of 450 admitted three rooms with a hint of 300.

**Cause.** Each node admitted its room before a peer's had reached it as a standby.

**Fix.** If a node could not also inherit a second room of the hinted size, the room's joins wait while its reservation goes to the standbys. The node checks its capacity again after 500 to 800 ms, and refuses
and releases the room if it no longer fits. The delay is random, so that the first refusal makes capacity for the others. With real processes, six such rooms gave three admissions in 3 of 3 runs before, and two in 3 of 3 after.

**Cost.** The first joins of such a room take up to 0.8 s longer, and a room that fits can be refused once; in two of those runs the second room was admitted at its retry. A replication that takes over 500 ms still escapes the check.

**Tests.** `TestSimultaneousHintedRoomsLeaveTheFailoverReserve`, unchanged but for its marker, and `TestSimultaneousHintedRoomsAreNotAllRefused`.
