# With one store member down, the restart of a second stopped the store

**Found by** the fault search, and listed as K26.

**How it showed.** Joins, leaves and messages waited until the first member was back, however long it had been down.

**Cause.** The absent member stayed a voter, so it could have formed a quorum with the one that restarted.

**Fix.** The leader [removes an absent voter](../absent-store-members.md), and a member that has kept running recovers with the other.

**Tests.** `TestStoreContinuesWhenASecondMemberRestartsBesideAnAbsentOne`, `TestRemovedMemberDoesNotContinueWithAVoterThatHasRestarted`, `TestSurvivorNeedsTheOtherVoterAndNoOtherRecovery` and `TestSurvivorContinuesOnlyFromItsLogOfTwoVoters`.
