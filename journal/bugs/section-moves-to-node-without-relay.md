# A section moved to a node that was known to lack the relay

**Found by** an independent tester (a model).

**How it showed.** After a drain or crash, two members neither heard nor saw each other for 40 s.

**Cause.** Only the opening of a section consulted the relay's probes. The choice of standbys did not.

**Fix.** In a room that spans nodes, a standby whose relay fails leaves takeovers and moves to the other one. A section whose own relay fails later still stays. Ranking such peers last was not enough, since a region may have no other.

**Test.** `TestSectionLeavesACrashedOwnerForANodeWithAWorkingRelay`.
