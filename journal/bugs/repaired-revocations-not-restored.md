# A repaired room's revocations were not written back

**Found by** an independent tester (a model). After the scan had repaired ended rooms that a node of 7f5a4ee had deleted, a loss of the store readmitted 56 of 80 revoked tokens.

**Cause.** The repaired header has version 0, and `IsLostFrom` took an absent room of version 0 for one that had been deleted in the ordinary way.

**Fix.** A header with removals is lost unless a later creation was deleted. The stored cancellation of a join (fc5493e) had the same need, and added that rule.

**Cost.** None known.

**Test.** `TestRepairedRemovalSurvivesLossOfStore`, which fails without the rule.
