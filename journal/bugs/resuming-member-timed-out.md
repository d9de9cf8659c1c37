# A member who kept trying to resume was timed out

**Found by** an independent tester (a model), on real processes.

**Symptom.** With the packets between the owner and both gateways dropped, or with every node drained and a gateway restarted, each resume got `unavailable`. After 30 s the owner removed the member.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Standbys judge an owner by their own heartbeats, so one without gateways kept its rooms | It moves them once a peer has had a gateway for 3 s while it had none |
| The timeout ran while no gateway reached the owner | It restarts, as during a store outage |
| The same for a client whose only gateway cannot reach the owner | The gateway reports each failed resume through another node |
| Gateways sent lookups only to nodes that accept new rooms | With none, they ask a draining node, which may also claim a room that has members |
| A drained node unregistered although it kept a room, so a new gateway never found it | It stays registered until it has no room, or is about to exit |
| A gateway was not ready when all nodes drained, so a load balancer sent it no resume | It is ready while any node answers |

Suspending the timeout while any gateway is silent was rejected: one dead host would keep every vanished member listed for ten minutes.

**Cost.** Members who really left stay listed while all gateways are down. A member who can reach only a gateway beyond a complete partition has [its own entry](member-at-isolated-gateway.md).

**Tests.** `internal/sfu/control/presence_test.go`.
