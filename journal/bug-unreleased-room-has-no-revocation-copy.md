# A revocation has no copy if its room's holders crash before the release (open)

**Found by** an independent tester (a model), with real processes. Commit 7f5a4ee has no revocations.

**How it showed.** `POST remove` of a room's last member answered 200. Within 6 s all nodes were killed and restarted, and 30 or 55 s later the store was wiped.
The revoked token joined again in 15 and 16 of 40 rooms: exactly those whose removal was under 6 s before the kill. It joined in none without the kill, or with a wipe 135 s after the restart.

**Cause.** An empty room is released after 5 s. `loadShare` and `cleanRooms` skip a header that still names an owner, even a crashed one. Such a room has no copy until `orphanAge` and the next scan have passed, which take a minute each.
By the code, the same holds for a room whose only members have vanished.

**Attempt, not kept.** `loadShare` also loaded an empty room whose header names an owner that is not running. The test and the tester's script passed.
A second tester (a model) then showed that it loses acknowledged joins, on real processes, in 4 of 4 runs against 0 of 3 without it.
A standby whose connections to a live owner were reset for 0.7 s loaded a state ahead of the owner's cursor. `Copy.ApplyDelta` dropped the overlapping delta and all later ones, while the standby acknowledged them.
After a crash of the other holders and a wipe, `GET members` listed nobody in 1 to 3 of about 30 rooms.

Making `ApplyDelta` skip the changes that a copy already has ended that in 3 of 3 runs. It changes how every standby applies replication, and there was no time to review it or run the full tests.
Both changes together would still not cover rooms with members, or rooms whose scanning node keeps running.

**Test.** `TestRevocationsOfUnreleasedRoomsHaveCopiesSoonAfterAllNodesRestart` is an expected failure, in which 44 of 60 revocations survive. All do if the restart follows the release, or the store is lost 135 s after the restart.
