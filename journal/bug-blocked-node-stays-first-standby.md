# A blocked node stays the first standby of a room that gets its media later (open)

**Found by** an independent reviewer (a model), with real processes. Commit 7f5a4ee has it too (1 of 1 runs).

**How it showed.** Three nodes held 20 signalling-only rooms and 4 audio rooms. A fourth started with its media port blocked, and became the first standby of 12 rooms. Two speakers then joined each signalling-only room.
After 30 s the node was still their first standby, reached none of their clients, and reported no fault. With the store down, one crash caused an audio gap of 600 to 700 ms instead of 62 ms, and used both failovers.
After a second crash, 24 of 48 members were told to rejoin and had no audio 10 s later, beside a healthy node. That happened in 2 of 2 runs with this order of crashes. Two other orders and a run without the block passed.

**Cause.** A signalling-only room [has no path to check](bug-new-standby-without-media-taken-for-blocked.md), so the replacement completes. `updateCutOffPeers` later records the peer, but only the choice of a successor uses that record.
`checkStandbys` and `rebalance` retire no installed standby for being cut off.

**Why it is open.** It was found after the last change to the product, and no fix was tried.

**Test.** `TestBlockedStandbyOfSignallingOnlyRoomIsReplacedOnceTheRoomHasMedia` is an expected failure: the node is still a first standby a minute after the speakers have joined.
