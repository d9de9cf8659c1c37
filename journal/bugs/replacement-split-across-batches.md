# A replacement could commit its leave without its join

**Found by** an independent tester (a model), from reading. A unit test then showed a committed roster without the identity. It was not reproduced with real processes.

**Cause.** A batch ended after 63 changes, even between a `replaced` leave and its join. A crash there could leave the room empty, and that leave causes no `room-ended` webhook.

**Fix.** Such a batch ends one change earlier.

**Cost.** That leave waits for the next transaction.

**Test.** `TestReplacementCommitsInOneTransaction` in `internal/cluster/roster`.
