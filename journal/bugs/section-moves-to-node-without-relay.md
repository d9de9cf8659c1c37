# A section moved to a node that was known to lack the relay

**Found by** an independent tester (a model).

**How it showed.** After a drain or crash, two members neither heard nor saw each other for 40 s.

**Cause.** Only the opening of a section consulted the relay's probes. The choice of standbys did not.

**Fix.** A peer in the owner's region whose relay fails ranks like one with a media fault, if the relay to another works. A far standby is not checked, and a section whose relay fails later still stays.

**Test.** `TestSectionLeavesACrashedOwnerForANodeWithAWorkingRelay`.
