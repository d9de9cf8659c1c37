# The deletion of an earlier meeting ended an awaited call of the same name

**Found by** an independent tester (a model). After a rollback, the members of a call whose nodes were unreachable got `left: timeout` after 674 s, and the roster was never written back.

**Cause.** The old disks held an ended meeting of that name, which the scan deleted. The bucket's floor recorded only the name, so every version of it counted as deleted, up to the whole bucket's floor.

**Fix.** The floor records the version at which each name was deleted, and higher versions from before the loss count as lost.
That includes versions under the bucket's earlier floor, because a call that reuses a stored room continues from that room's version.
Keeping the scan from deleting an awaited name was rejected: the scanning node may not have heard from the gateway that awaits it.

**Cost.** The field `deletedVersions` replaces `deletedRooms`, which no release has written.

**Test.** `TestAwaitedRoomOutlastsDeletionOfEarlierMeeting`.
