# Replacing a blocked standby left both standbys in the owner's zone

**Found by** an independent reviewer (a model), with real processes. It was a regression of b5b496f, and was never released.

**How it showed.** Three nodes were in one zone and a fourth in another. The fourth's media port was blocked for 20 s. In 2 of 3 runs it was still no standby 25 s after the repair, against 0 of 2 before that commit. A failure of the owner's zone then cost a new session.

**Cause**, by the code. The replaced peer has no client on which to show its repair, so `cutOffExpiryTimes` excludes it for two minutes.

**Fix.** Commits b5b496f and 02f1ccd are reverted. Only demoting the last standby outside the owner's zone was not tried.

**Cost.** [A blocked node stays the first standby](blocked-node-stays-first-standby.md) again. `TestBlockedStandbyOfSignallingOnlyRoomIsReplacedOnceTheRoomHasMedia` is the expected failure.
