# A revocation has no copy if its room's holders crash before the release (open)

**Found by** an independent reviewer (a model), with real processes. Commit 7f5a4ee has no revocations.

**How it showed.** `POST remove` of a room's last member answered 200. Within 6 s all nodes were killed and restarted, and 30 or 55 s later the store was wiped.
The revoked token joined again in 15 and 16 of 40 rooms: exactly those whose removal was under 6 s before the kill. It joined in none without the kill, or with a wipe 135 s after the restart.

**Cause.** An empty room is released after 5 s. `loadShare` and `cleanRooms` skip a header that still names an owner, even a crashed one. Such a room has no copy until `orphanAge` and the next scan have passed, which take a minute each.
By the code, the same holds for a room whose only members have vanished.

**Why it is open.** It was found after the last change to the product, and no fix was tried.

**Test.** `TestRevocationsOfUnreleasedRoomsHaveCopiesSoonAfterAllNodesRestart` is an expected failure, in which 44 of 60 revocations survive. All do if the restart follows the release, or the store is lost 135 s after the restart.
