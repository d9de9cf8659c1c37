# A client that could not reach its room's node never had media

**Found by** a developer (a model), with [a firewall rule between one browser and the owner](unreachable-node-not-explained.md). The client reached both standbys.

**Cause.** A room moved only for two such clients, or if it had no other. That keeps one client from taking a node out of service, but it also applied to the room itself.

**Fix.** The room moves for one client if the move's target reaches that client and every connected member, has the capacity and is not degraded. So nobody loses media.
An identity that is in several of the node's rooms moves none, a room moves once a minute, and the node's own fault still needs two identities.
The evidence is a session that lists the standbys. The SDKs request one after 5 s; for a member that has had media, the owner starts it after 10 s.

| Option | Verdict |
|---|---|
| List the standbys in the first new session after a lost path | Not run. It would save 5 s, but Chromium with one-way UDP [prefers the standbys' TCP candidates](one-way-udp-delays-tcp.md). |
| Move only for a member that has had media on the node | Not run. It omits a blocked newcomer, and a client can meet it at will. |

**Result.** In `sim`, with one direction blocked from the join or during the call, the client has media after 8 to 9.5 s instead of never.
In single runs with real processes and nftables, Chromium had video after 7.8 s, or 9.0 s when blocked from its join, and Firefox after 7.6 s. The other member did not reconnect.
One-way UDP to all nodes, and 40% loss on the client's link, moved no room.

**Cost.** The other members have the gap of a drain. A member can cause that on purpose, once a minute.

**Limits.** The room stays if only its second standby reaches the client, if the target misses another member, or [while the store is down](move-for-one-client-uses-up-failover.md).

**Tests.** `TestRoomLeavesNodeThatOneOfItsClientsCannotReach`, `TestRoomMovesForOneClientThatCannotReachItsOwner`, `TestRoomMovesWithoutGapForNewcomerThatCannotReachItsOwner` and `TestRoomStaysIfItsMoveForOneClientWouldCutOffAnother`.
