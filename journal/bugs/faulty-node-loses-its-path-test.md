# A node with a blocked media port became ready again

The fix and new tests below are at commits b5b496f and 02f1ccd. They are not in the product, because they [removed a room's only standby in another zone](standby-replacement-loses-the-other-zone.md).

**Found by** a developer (a model), in virtual time, while tracing extended seed 7100019 of the fault search. It was a regression of [the replacement of blocked standbys](blocked-node-stays-first-standby.md), and was never released.

**How it showed.** One of four nodes had its media port blocked and reported the fault. After 74 s it was ready again, although the port was still blocked.

**Cause.** A node without rooms tests its path on the clients for which it stands by. `replaceCutOffStandby` took all that duty, so the fault expired for lack of evidence.
The existing test has three nodes, and so no peer to take the duty.

**Fix.** A peer that reports a media fault or silence is exempt. The rebalancing takes its first ranks, as before.

**Cost, open.** Such a node keeps its second ranks beside a healthy peer, as it did before both changes. Those rooms can fail over only once while the store is down.
Keeping only the duty that its test needs was not tried.

**Tests.** `TestNodeWithMediaFaultKeepsTestingItsPathBesideASpareNode` fails without the fix. `TestRoomFailsOverTwiceWithoutStoreAfterItsStandbyReportsAMediaFault` is an expected failure.
