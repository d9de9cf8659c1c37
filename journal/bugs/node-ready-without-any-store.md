# A node stayed ready while no process reached the store, or while no gateway ran

**Found by** an independent tester (a model).

**Cause.** Readiness reused the conditions for giving up rooms, which hold only while a peer has what the node lacks.

**Fix.** A node is also not ready after 15 s of failed transactions, or 15 s after its last gateway. It keeps its rooms, and has its usual time to reconnect once a peer reaches the store. Before its first gateway it is ready, so that nodes can start first.

**Cost.** `NodeNotReady` fires for every node in a long outage of the store, and a rolling restart waits meanwhile.

**Tests.** `readiness_test.go` in `internal/sfu/control`.
