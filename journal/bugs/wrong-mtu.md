# A node that lost only large packets froze all video

**Found by** an independent tester (a model), who dropped the owner's inbound packets of over 576 bytes. There was no takeover and no rejoin.

**Cause.** Audio, feedback and ICE checks are small, so every test of the path passed, and the node attributed each camera's silence to its sender.
With outbound loss the clients rejoined, which repaired nothing. A node that had the limit from its start completed no handshake, and stayed ready.

**Fix.** The forwarder tells a size limit from other loss for each client and direction. When independent clients have one together, [their rooms move](../../docs/internals.md#failover).
The suspicion starts a term, so the clients are told in time if the room cannot move.

| Option | Verdict |
|---|---|
| Compare with a standby's path | A browser sends a standby only checks and their responses, which are small |
| Peers send large probes | They miss a limit between the clients and the node's network |
| Allow one random loss in 15, or one in 10 packets while no frame arrives | Policed uplinks then gave a finding in up to 39 of 60 runs |
| Count only audio and feedback as random loss | Up to 18 of 60 |

Without a comparison, a limit on the links of all the node's senders looks like the node's own. It costs their room one planned move.

**A regression of the first fix.** An independent tester (a model) gave two Chromium users a low MTU of their own, beside audio calls. Their node became unready and moved every room, and each reload repeated that on the next node.
One room had sufficed for a fault of the node, and the exemption after a move belonged to the session. A fault now needs two rooms and most of those with media, and the exemption belongs to the room.
The tester's script then found no unready node and no move of another room, at 1,100 and 576 bytes. `TestSizeLimitOfOneRoomsClientsMovesOnlyThatRoomOnce` had 21 moves before.

**Results** in `sim`, five or six seeds for each of three or four rooms. Only the inbound limits of 548 and 972 bytes were measured again after that change.

| Fault | Result |
|---|---|
| Inbound over 400 or 548 bytes | Moved after 1.6 to 2.0 s, with video after 1.7 to 2.3 s. With a third of the links lossy it took up to 3.4 s, and the clients rejoined in time. |
| Inbound over 972 bytes | Moved after 1.5 to 5 s, except one room in 20 runs. Before the change above, 3 of 20 runs had tiles that resumed up to 0.2 s late without a rejoin; after it, none. |
| Outbound | Moved after 1.4 to 2.0 s, or up to 4.2 s over 972 bytes |
| 548 bytes from the start | Moved after about 9 s |
| No limit; every uplink lossy, policed, collapsing or out | No finding in 960 runs of 45 s |

With `load` and an nftables rule on one node's port, the mean stall fell from 20% to 3% in three runs. That fault was not run with browsers.
On loopback that needs `ip link set lo gso_max_segs 1`. The rule otherwise sees a client's batch as one packet, and so drops small packets too, which reads as random loss.

**Cost.** `Replica.SizeLosses` and `Load.HasSizeSuspicion` are new; an older node ignores them.

**Still open.** One video client, one site, or only lossy clients give no finding. Nor does a room that has just moved to the faulty node. A node with one affected room at a time stays ready.

**Tests.** `TestOwnerThatReceivesOnlySmallPacketsKeepsTheVideoDeadline` and `size_limit_test.go` in `internal/testbed/sim`. `TestRoomWithOneCameraLeavesNodeThatReceivesNoLargePackets` is the expected failure.

## Why a limit on all clients' links still moves their room

`TestSizeLimitOfAllClientsMovesNoRoom` and the inbound case of `TestRoomLeavesNodeThatLosesLargePackets` differ only in whether large packets to other nodes would be lost too. Clients send those nodes none, so every process observes the same until the move.
No rule can pass both: the move is the comparison. For the downlink a standby could send padded checks. That was not built, since the needless move costs one drain's gap in a room whose video is already frozen.
