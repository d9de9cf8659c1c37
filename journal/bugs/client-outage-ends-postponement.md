# An outage of the clients ended a drain's postponement

**Found by** an independent tester (a model), as a gap in [an earlier fix](drain-to-peer-without-clients.md). Every peer's media port was blocked, and the owner got `admin drain`.
Its only two clients then lost their links for 4 s. The room moved to the blocked peer, and no audio arrived afterwards.

**Cause.** The node kept a room only while it carried that room's media. It took its clients' outage for a fault of its own, although the target reached no client either.

**Fix.** A node that keeps running also keeps a room whose members have had media on it and have lost it, until the target proves its path. If the fault is the node's own, a working target does so at its next check.
The wait ends 30 s after the node's last acknowledgement from any client, since a member that keeps its signalling never times out.
The tester's script now keeps the room and gets 500 of 500 frames, with outages of 4, 7 and 15 s.

**Cost.** After `admin drain`, a room whose clients are all offline can stay for up to 30 s, where it used to move after 3 s.

**Limits.** A node that must exit is unchanged. It hands the room over after 15 s in any case, and the same rule would hold every exit beside an offline room for that long.

**Tests.** `TestDrainedNodeKeepsItsRoomThroughAnOutageOfItsClients`, which failed before the fix. `TestDrainedNodeThatLosesItsMediaHandsOverToItsRepairedPeer` and `TestDrainedNodeHandsOverMembersWhoseMediaDoesNotReturn` cover the two ends of the wait.
