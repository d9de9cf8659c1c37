# A removal was confirmed beside a node whose connections were reset

**Found by** a developer (a model), as the remainder of [an earlier fix](partition-without-gateway-confirmed.md). A firewall reset the owner's connections and no gateway's, and two members reached only that owner.
With real processes an end answered 200, and 100 of the next 100 audio frames arrived.

**Cause.** Any prompt failure of a connection counted as the exit of the process, which exempts a holder from the rule about vanished members. The previous owner's exit also exempted its silent standbys.

**Fix.** The mesh reports whether the other end has closed the connection. The kernel does so at an exit, while a firewall sends a reset. Only such a close exempts a holder, and only that holder.
The script now gets 503, and still 200 if the owner is killed instead. `TestNoRequestIsConfirmedWhileALostHolderServesTheMember` no longer omits resets without a gateway. Both sweeps pass with 400 cases.

**Cost.** A process that is killed with unread input also sends a reset. If two members vanish for good just then, and it never restarts, that room's end answers 503, as after a silent failure.

**Test.** `TestRemovalIsUnavailableWhileAResetOwnerWithoutAGatewayServesTheMember`, and `TestOnlyACloseByThePeerIsOrderly` for real sockets.

**Still open.** A proxy that closes the connections between nodes looks like an exit: `TestRemovalIsUnavailableIfAProxyClosesTheConnectionsOfAnOwnerWithoutAGateway`.
And after 4 s without an owner the gateways close the members' connections, so hidden members look like those who have quit during an outage: `TestRemovalIsUnavailableAfterAPartitionHasLeftTheRoomWithoutAnOwner`.

**Attempt, not kept.** After a claim without a replica, members without a connection counted as vanished too. That passed the second test. But if a room's members had quit and its owner then failed silently, its end answered 503:
`TestEndIsConfirmedAfterMembersHaveQuitBeforeTheirNodesFailedSilently`. That needs one ordinary fault and lasts a day. That test also loses all three holders, so limiting the rule to that case would not pass it.

The claiming node has the same inputs in both, but the gateways do not: they know which side closed each connection. They would have to keep that for each room without a route, for the length of a store outage, and pass it to any later owner.

**Attempt at the gateway, not kept.** A gateway sent its error as before, but kept the connection of a client that had been silent since the owner's loss, until 15 s after a new owner had accepted it.
Each partition ran in virtual time beside a crash, in which the cut-off nodes and both hidden members stop at the moment of the fault.

| Fault | Partition | Crash | With the attempt: partition | With the attempt: crash |
|---|---|---|---|---|
| No owner for 6, 9 or 20 s | 200 | 200 | 503 | 503 |
| No node for 1.5 or 20 s | 200 | 200 | 503 | 503 |

So a gateway can recognise members who have quit, but not those who have gone offline. In the first row, the surviving processes' 4,071 to 6,411 messages and transactions were identical in content and time for the partition and the crash.
In the second row and behind a closing proxy their numbers were equal, and the first difference was 0.5 ms in a heartbeat's time, or the order of two simultaneous replies.
Any rule that ends these false 200s therefore adds a 503 of 24 hours after such a crash. The attempt also broke the protocol's rule that the server closes a connection after a fatal error.
