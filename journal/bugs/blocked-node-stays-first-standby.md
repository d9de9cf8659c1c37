# A blocked node stayed the first standby of a room that got its media later

The fix and new tests below are at commits b5b496f and 02f1ccd. They are not in the product, because they [removed a room's only standby in another zone](standby-replacement-loses-the-other-zone.md).

**Found by** an independent reviewer (a model), with real processes. Commit 7f5a4ee has it too (1 of 1 runs).

**How it showed.** Three nodes held 20 signalling-only rooms and 4 audio rooms. A fourth started with its media port blocked, and became the first standby of 12 rooms. Two speakers then joined each signalling-only room.
After 30 s the node was still their first standby, reached none of their clients, and reported no fault. With the store down, one crash caused an audio gap of 600 to 700 ms instead of 62 ms, and used both failovers.
After a second crash, 24 of 48 members were told to rejoin and had no audio 10 s later, beside a healthy node. That happened in 2 of 2 runs with this order of crashes. Two other orders and a run without the block passed.

**Cause.** A signalling-only room [has no path to check](new-standby-without-media-taken-for-blocked.md), so the replacement completes. `updateCutOffPeers` later recorded the peer, but only the choice of a successor used that record.
Nothing retired an installed standby for being cut off, in either rank.

**Fix.** `replaceCutOffStandby` replaces a standby that reaches no client in any room of the owner, after 10 s in which the room's other standby has reached one.
The 10 s exclude a first speaker whom one standby checks sooner than the other. With no further peer, a blocked first standby moves to the second rank and stays there.
Only calling `retire` was rejected without a run: `checkStandbys` could give the vacant rank to the same node, which is the emptiest.
A peer that reports its own fault [is exempt](faulty-node-loses-its-path-test.md).

**Result.** With four real nodes, one such room and the store down, each of two crashes lost 1 or 2 audio frames (3 of 3 runs). Commit 7f5a4ee lost 28 at the first (1 run).
The fault search gives the same verdicts before and after, on 500 schedules from seed 7000001 and 150 extended ones from 7100001. Seed 7100019 fails in both, with a node that is not ready.

**Cost.** One ICE restart for the room's clients. A node that loses all its duty this way gets its share back up to two minutes after its repair.
While it stays blocked, a rebalancing can [try it again](standby-replaced-by-blocked-node.md) every two minutes. It can still fill a vacant rank for about 13 s, and reports no fault until it owns rooms.

**Tests.** `TestBlockedStandbyOfSignallingOnlyRoomIsReplacedOnceTheRoomHasMedia`, `TestRoomFailsOverTwiceWithoutStoreAfterItsBlockedStandbyIsReplaced` and `TestBlockedFirstStandbyOfThreeNodesMovesToTheSecondRankOnce` fail without the fix.
