# After all nodes had restarted, only the store held the revocations of ended rooms

**Found by** an independent tester (a model), by reading, and then shown in virtual time: after a restart of all nodes, which `steadycall restore` also needs, a wipe of the store readmitted a revoked token.

**Cause.** A copy of an ended room passed only from one holder to the next.

**Fix.** The node whose scan covers a released room with active revocations loads it, unless it has that state. It does not pass that copy on: it cannot know whether other holders exist, so each restart would add three.

**Cost.** Up to one more copy of each such room. [A later fix](scanned-revocations-have-one-copy.md) keeps three.

**Test.** `TestRemovalSurvivesLossOfStoreAfterAllNodesRestartTogether` in `internal/gateway`.
