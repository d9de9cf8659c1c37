# A silent region kept departed members listed in every room (partly open)

**Found by** a developer (a model), as K11.

**Cause.** An owner cannot ask a standby in the silent region whether it has taken the room over, so nobody timed out. Suspending only that region's members [had failed](../regions.md): a room that was claimed during the partition removed a member whom its old owner served.

**Fix.** The room's own members are evidence. If one has had media with this owner, on one session, since before the silence, the room has not moved. A member then times out as usual, unless its region or its last gateway is silent too.
An owner that has claimed the room since has no such member.

**Cost.** A member of a reachable region who alone follows a takeover to the other side, and reaches no gateway on this one for 30 s, times out.

**Still open.** If every member has vanished, the owner sees the same as after a takeover of all. Members of further sections also still wait.

**Tests.** `TestMemberOfARoomInAnotherRegionTimesOutDuringAPartition`. `TestLastMembersOfARoomInAnotherRegionTimeOutDuringAPartition` is an expected failure.
