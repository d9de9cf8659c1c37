# After a restore, a rolling restart discarded the only copy of revocations

**Found by** an independent tester (a model), with real processes: after a restore and a rolling restart, a wipe of the store readmitted over 50 of 60 revoked tokens.

**Cause.** [The copy that a scan loads](revocations-not-reloaded.md) had one holder, which passed it on neither at a drain nor before a crash.

**Fix.** The scanning node gives it to two peers, and the three replace each other like a room's own holders. A holder stops doing so 3 minutes after it last received the copy, unless the room is in its share of the scan.
Otherwise every earlier group would maintain itself, and each restart would add three copies.

**Cost.** Up to three more copies of each such room, instead of one, plus those of earlier groups until their nodes restart.

**Test.** `TestRemovalThatWasLoadedFromTheStoreSurvivesLaterRestartsAndLossOfStore` in `internal/gateway`.
