# The second standby took rooms that the first had taken

**Found by** a model, while it wrote a test, and an independent tester (a model).

**How it showed.** A crash moved a call overseas. On a node short of CPU, a new second standby that no client knew made all rejoin. When a node with 4,100 rooms paused, both standbys took nearly every room.

**Cause.** The random witnesses could all be in other regions, so the near standby was no sooner than the far one. And the second standby's wait of 150 ms did not depend on the first one's work.

**Fix.** One witness is a gateway of the standby's region. The second standby waits 25 ms more for each 100 rooms of that owner, 450 ms more while no client knows it, and again after each takeover that the first announces. None of that applies if the first is known to have failed too.

**Test.** `TestCrashAmongManyDistantGatewaysKeepsRoomsInTheirRegion`, `TestSecondStandbyWaitsLongerForABusyFirst` and `TestSnapshotsOfManyRoomsDelayNoHeartbeatOnSlowLinks`.
