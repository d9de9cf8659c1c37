# A host that had never held a room made its requests answer 503

**Found by** an independent tester (a model), with real processes. A host with a node and a gateway lost power. Rooms were created later, and a node of another zone then restarted.
In that node's rooms without media, and in those that were ended just then, every mute, removal and end answered 503 while the first host was down. Commit 7f5a4ee answers 200.

**Cause.** The two nodes were a majority of the zones, and the owner waited for each of them to answer. But without the store, only a node with a replica can serve the room.

**Fix.** The owner does not wait for a node that was lost over 4.5 s before the holder, unless it was a holder too. It waits for all if the earlier nodes are a majority by themselves, since an earlier owner may have had a standby among them.
The tester's script had 4 of 10 failures, and now has none with three or six nodes. The fix first caused [a false 200](successor-forgets-lost-holders.md).

**Cost.** The repair of that false 200 adds the optional field `lostHolders` to the room header.

**Tests.** `TestRequestsAreConfirmedAfterAHolderHasReturnedBesideAnEarlierLostHost`, of whose 16 cases 12 fail without the fix. `TestRemovalIsUnavailableWhileAnEarlierLostStandbyStaysCutOff`
and `TestRemovalIsUnavailableBesideAMajorityThatAnEarlierOwnerHasLost` each fail without one of the two exceptions.
