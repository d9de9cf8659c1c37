# A surge dropped the far standbys of running calls

**Found by** an independent tester (a model).

**How it showed.** When their region was lost just then, 1 to 3 of 36 calls had no standby, and needed new sessions.

**Cause.** A new first standby got the second rank, which displaced the far one.

**Fix.** [Epochs are reserved](../optional-changes.md#keeping-the-far-standby) below the far standby.

**Test.** `TestFarStandbyStaysWhileTheNearOneIsReplaced`, `TestFarStandbyTakesOverBeforeANearOneThatHasNoPathsYet` and `TestRoomOutlastsItsReservedEpochs`.
