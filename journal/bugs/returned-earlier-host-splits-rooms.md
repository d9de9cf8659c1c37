# A host that had missed the upgrade split new rooms

**Found by** an independent tester (a model). A host with a gateway and a node of the previous release was off during the upgrade, and then booted. Both served clients. Two members of one room saw different rosters, and a removal answered 200 although the member stayed.

**Cause.** Only the mesh had a version. The old processes formed a cluster of their own on the same store, and created rooms in the old format.

**Fix.** The first new process rewrites the generation's record in format 4. A program of 0ebace08 reads that record before its first write and after each change of it, and can then neither read nor write.
The record also dates the upgrade by the store clock. The 10 minutes in which earlier members cannot time out had counted from that clock's zero, so they would not have applied to this upgrade.

**Limit.** Releases before 0ebace08 have no such record. Their programs must be removed from every host.

**Tests.** `TestUpgradeMakesTheGenerationUnreadableForEarlierPrograms` and `TestMemberTimeoutsWaitAfterAnUpgrade`. `TestFirstFormatOpensWhole` and `TestLaterFormatVersionIsRefused` name the new numbers.
