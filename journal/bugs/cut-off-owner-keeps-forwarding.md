# A cut-off owner forwarded a member whose removal had been confirmed

**Found by** an independent tester (a model) for [an owner without a gateway](rival-record-too-wide.md), and by a developer (a model) for [a partition of over 24 hours](rival-forgotten.md).

**Cause.** The new owner took the loss of a node alone for a crash, and a day of silence for an exit. Nothing on the lost node made either true.

**Still open.** The following fix was tried and [undone](#why-it-was-undone). Each side had a rule that matched the other's.

| The old owner has no store, and | It | The new owner |
|---|---|---|
| No gateway, and is in a minority | Suspends forwarding after 2.5 s | Confirms after 3 s, as before |
| No gateway, and has half of the nodes or more | Continues | Records it as a rival, and answers 503 |
| Has lost a peer and a gateway for 23 hours | Suspends forwarding | Drops the record after 24 hours, as before |

| Other option | Why not |
|---|---|
| Yield the room | Every client would rejoin after a short outage of the servers' network. A suspension keeps the sessions. |
| Suspend at the loss of any peer | The crash of one host with a node, the store and every gateway would stop all calls |

With real processes, the listener on the cut-off owner got 150 of 150 frames after the 200 before, and 0 after. When all other processes were paused for 6 s, it got 145 of the 150 frames that followed.

**Its cost.** Calls had no media while the store, every gateway and most nodes were down together, or after 23 hours without the store, a node and a gateway.
After a crash of half of the nodes, the removal of a member whose media had not arrived answered 503, as it does after the crash of a node and a gateway.

**No fix is possible** for `TestEndIsConfirmedAfterSeveralMembersHaveVanishedWithAHost` within the other promises. Take three hosts, each with a node, a gateway and a store member, and the owner on A.

1. B and C crash. The store is down, and A must continue the call.
2. A is cut off with two members. A sees the same as in 1, so it continues, and an end at B must not be confirmed.
3. A crashes, and those members vanish. B sees the same as in 2, so it cannot confirm.

B can confirm only after the time at which A gives up in case 1. A minute, as the test asks, would end every call a minute after the loss of two zones.

## Why it was undone

A node cannot distinguish its own isolation from an outage of the whole network between the servers. One such outage therefore stopped the media of every call after 2.5 s.
That narrowed the promise that calls continue while the store is down, and was worse than the bug, which needs a partition that leaves clients with the lost node, and a removal during it.

An independent tester (a model) also found these, with real processes:

| Finding | Cause |
|---|---|
| After two reloads, the crash of 2 of 9 nodes made mutes, removals and ends answer 503, in 3 of 3 runs | An owner and its standby are in two zones, and so cover a majority of three |
| Two standbys that were cut off without a gateway still forwarded a removed member, in 2 of 2 | The rule covered only a lost owner |
| With 60 nodes, the removed member got audio for 1.3 to 1.6 s after the 200, in 2 of 2 | Newly watched peers counted for the owner's side until they had failed |

The suspension, its two later adjustments and the rule about half of the nodes are removed, with their tests. A removal's promise again requires that a gateway is cut off too.

**Tests.** `TestMediaContinuesOnANodeThatHasLostTheStoreEveryGatewayAndEveryNode` fails with the suspension. The expected failures are `TestRemovalIsUnavailableWhileAnOwnerWithoutAGatewayServesTheMember`,
`TestRemovalIsUnavailableWhileStandbysWithoutAGatewayServeTheMember` and `TestRepeatedEndIsUnavailableAfterADayOfPartition`.

**Later.** The first two of those are [fixed without a suspension](partition-without-gateway-confirmed.md).
