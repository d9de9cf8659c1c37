# A drain answered 404 during a restoration

**Found by** an independent tester (a model). A gateway restarted during a store outage, and the store returned empty. `POST drain` of a running node briefly got 404, and `GET takeovers` got `[]`.

**Cause.** The first read of the registry counted as complete, although the nodes had yet to register again.

**Fix.** Both answer `unavailable` during a restoration. For 30 s after the first read they also do while no node has answered, or one answers whose record the gateway has never seen. Without the last condition the test still failed, because a restoration can end before a node has registered. The tester's script passes.

**Limit.** `GET nodes` still listed the nodes that had registered so far, which was [fixed later](partial-node-list.md).

**Cost.** Those requests can be unavailable for 30 s after a gateway starts.

**Test.** `TestRestartedGatewayDeniesNoNodeDuringARestoration` in `internal/admin`; it failed before the fix.
