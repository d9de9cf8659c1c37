# Gateways were not ready while the cluster waited for an operator

**Found by** an independent tester (a model), and by reading the three allowed waits.

**How it showed.** After a power loss of everything, `/readyz` of every gateway failed while the store awaited an absent member. It also failed if no node returned, so a load balancer did not pass `admin open-generation` on.

**Cause.** A gateway was ready only if a node answered, and it learns of nodes from the store.

**Fix.** It is also ready if the store shows that the cluster waits and that no other gateway can do better. `/readyz` then names the command.

- A member that has waited for 2 s answers its client port with an error. That names a cold start unless a process that has used the store before has probed within 3 s. A gateway needs that answer from a majority. The rules for votes and recoveries are unchanged.
- A wait for the nodes' reports counts after 2 s, while the gateway reads the registry and no node has reported.

| Option | Verdict |
|---|---|
| Ready whenever the store is unreachable, or refuses connections | A gateway with a wrong `store.endpoints` would be ready, and a rolling restart would replace every working one. |
| Ready whenever most members wait | The same, for a rolling restart beside running calls: a gateway at a new address knows no node, while the earlier ones do. Hence the check for survivors. |
| Ask the members' state port | Firewalls need to open it only between members. |
| The waiting members pass the nodes' addresses on | Gateways would send requests to nodes that have never registered. Not built. |

**Cost.** A waiting member answers 25 probes a second for each process, as one without a leader does. With only one of three members back, a gateway stays not ready, since that looks like a partition. If every member has a new address, the survivors' probes do not reach them.

**Tests.** `readiness_test.go` in `internal/sfu/control`, `TestColdStartNeedsAMajorityOfWaitingMembersAndNoSurvivor`, and `TestGatewayIsReadyWhileTheStoreAwaitsAMemberAfterAPowerLoss`.
