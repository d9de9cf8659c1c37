# No alert fired while every node was drained, or a gateway was not ready

**Found by** an independent tester (a model), by reading the rules. `promtool` confirmed both.

**Cause.** With no capacity at all, `CapacityLow` compared 0 < 0. No rule looked at a gateway's readiness.

**Fix.** `CapacityLow` also fires at a capacity of 0, and `GatewayNotReady` is new.

**Cost.** None known.

**Test.** "every node is drained" and "gateway that is not ready" in `test/alerts.test.yaml`.
