# A silent region kept departed members listed in every room

**Found by** a developer (a model), as K11.

**Cause.** An owner cannot ask a standby in the silent region whether it has taken the room over, so nobody timed out. Suspending only that region's members [had failed](../regions.md): a room that was claimed during the partition removed a member whom its old owner served.

**Fix.** The room's own members are evidence. If one has had media with this owner, on one session, since before the silence, the room has not moved. A member then times out as usual, unless its region or its last gateway is silent too.
An owner that has claimed the room since has no such member.

**Cost.** A member of a reachable region who alone follows a takeover to the other side, and reaches no gateway on this one for 30 s, times out.

**Second fix.** That left out further sections, and any room whose last member had vanished. The question is now whether a node in the silent region can own the section at all: one that is its standby, has an exposure record, or was dropped since the silence began.
A section that was claimed with members since then counts too, because a record for a single member is not kept. So does a room with a further section there, which is only caution. If there is no such node, nobody needs a witness. Otherwise one witness 10 s into the silence now holds for the rest of it. Each section judges its own members, and the writer follows its report.

**Cost of that.** If all clients of such a room lose this side later in the partition, and follow the dropped standby, they time out although their media works.

**Limit.** If a room had a holder in the silent region, and all its members vanish in the first 10 s, its owner has the same inputs as after a takeover of all. They stay listed.

**Tests.** `TestMemberOfARoomInAnotherRegionTimesOutDuringAPartition`, `TestLastMembersOfARoomInAnotherRegionTimeOutDuringAPartition`, and the four that follow it.
