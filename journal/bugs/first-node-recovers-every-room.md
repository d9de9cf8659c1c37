# After a restart of all nodes, the first one recovered every room

**Found by** an independent tester (a model).

**How it showed.** After 72 nodes restarted, 1,000 moves had not ended in 30 s. In simulation one node had ten times its limit, and moves continued for over a minute.

**Cause.** A recovery is never refused, and every gateway asked the only node that was up.

**Fix.** In its first 10 s, a node [paces its recoveries](../optional-changes.md#63-nodes-in-controltest) beyond its limit, so the gateways ask the nodes that follow.

**Test.** `TestChangesEndAfterARestartOfAllNodes`.
