# A loss of the store, or a clock step, readmitted removed identities

**Found by** an independent tester (a model): a revoked token joined after a wipe that came 10 minutes after its meeting. The tester found the clock step by reading.

**Cause.** Nodes dropped an ended room's copy after 9 minutes, although its revocations last 30 days. And one node's wall clock decided that a revocation had expired, and deleted it.

**Fix.** The copy of an ended room stays, without its log, until its revocations expire. The existing hand-over of ended rooms carries it through drains and crashes.
Expiry uses the earliest clock of the node and its gateways, whose heartbeats already carry theirs. A first fix only ignored steps of the node's own clock, which missed a node that starts with a wrong one.

Reading the revocations back from the store after a restart of every node was not built: that case is the documented loss in which every holder has exited.

**Cost.** Three nodes keep a header and its revocations for each such room, and a restoration writes them all. A node replaces at most 1,000 copies in 2 s.
A node or gateway that started with a slow clock prolongs revocations by that much, until its restart.

**Tests.** `internal/gateway/removal_durability_test.go`.
