# The deletion of another room ended an awaited call

**Found by** an independent tester (a model). About 11 minutes after a wipe, the members of a call whose nodes were unreachable got `left: timeout`, and the nodes never wrote the room back.

**Cause.** An absent room counted as deleted if its bucket's floor had reached its version. A room created after a loss starts above the loss floor, so its deletion covered every earlier room of the bucket.

**Fix.** At its first deletion after a loss, a bucket's floor records the versions between itself and the loss floor. In that range an absent room counts as deleted only if the record names it.

| Option | Verdict |
|---|---|
| Take every absent room below the loss floor for lost | Rejected: a frozen owner would write back a room that was restored, ended and deleted. |
| A second floor for the rooms from before the loss | Rejected: a restored room with a higher version would still cover the awaited one. |
| A key for each deleted room | Rejected: the store would grow with each name. The record names only rooms that existed at a loss. |

**Cost.** The floor has a new field, with at most 8 losses. If a name is used and deleted again after its wait has ended, returning nodes write the older room back, and its members time out.

**Tests.** `TestAwaitedRoomOutlastsDeletionInItsBucket`, `TestRoomDeletedAfterRestorationCountsAsDeleted` and `TestDeletionProvesNothingOfAnotherRoomFromBeforeALoss`.
