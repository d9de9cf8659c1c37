# Nodes without a path to the store counted as free capacity

**Found by** an independent tester (a model). With two of three nodes isolated and the third full, the gauges summed to 52 free of 120, a join got `unavailable`, and no alert fired.

**Cause.** The gauges were zeroed only by a drain. A gateway passed a refusal on only when no other node was left to ask, and an isolated node can neither claim nor refuse.

**Fix.** A node that is not ready, for any reason, exports no capacity. That includes a media fault; such a node already refuses rooms itself. The gateway does not count isolated nodes as candidates after a refusal.
The alert `SteadycallNodeNotReady` names the node. Nodes whose transactions merely fail still count, since that flag can outlast a store outage.

**Cost.** None.

**Tests.** `TestFullClusterWithStoreIsolatedNodesAnswersNoCapacity`, `internal/monitoring/metrics_test.go` and `test/alerts.test.yaml`.
