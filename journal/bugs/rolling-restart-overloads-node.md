# A rolling restart loaded one node far over its capacity

**Found by** an independent tester (a model). Three nodes of 450 at 55% load, restarted as documented, went from [246 240 252] participants to [642 96 0], and stayed there. Joins to existing rooms got `no-capacity` for their whole 20 s.

**Causes.**

1. A drain gave each room to its first standby whatever that node's load. A returned node becomes the first standby of only five rooms a second, and never for an owner in its own zone.
2. Nothing moved rooms off a node that was over its capacity.
3. A room that was refused a member considered only its first standby, and only while that had 30% free after subtracting everything that it would inherit from the overloaded owner.

**Fix.**

1. `drainPlan`: before any room moves, a drain replaces the first standbys that would end above 70% while another peer, of any zone, would be 10% emptier.
2. `relocateRooms`: after 5 s over its capacity, a node moves the excess of the rooms that it inherited.
3. `relocation`: both that and a refused join choose among all peers.
4. `upgradeWait`: the drain of commit 7f5a4ee cannot be changed, so a node beside such peers is not ready until their rebalancing has ended.

| Option | Verdict |
|---|---|
| Hand the room directly to its second standby | Rejected without a run. The new owner cannot adopt a lower epoch, so its clients would be unprotected until their ICE restarts. With more than three nodes the empty one is usually no standby at all. |
| Rebalance faster | Rejected without a run. It adds ICE restarts after every failure, and never chooses a node of the owner's zone. |
| Parts 1 to 3 alone, in an upgrade from 7f5a4ee | Tried: [138 0 600] during the upgrade, then [450 120 168], and 6 of 20 joins needed a retry. Hence part 4. |

| Rerun | Before | After |
|---|---|---|
| The tester's case, with 62 members sending audio | [606 132 0]; 4 of 20 joins fail | [390 348 0]; no refusal or rejoin |
| The same as an upgrade from 7f5a4ee | 600 on one node | At most 420; no delayed join and no rejoin |
| Four nodes of 900 in two zones | [1014 300 306 0] | [630 498 492 0] |
| `sim`, 64 drains of such a cluster, audio only | No rejoin; 60 ms lost between good links in 18 drains, and less in the rest | The same |
| `sim`, 12 drains with video and weak links | 3 rejoins | 3 rejoins |
| `search`, 600 schedules from seed 7700000 | All pass | All pass |

`planSettleDelay` was added when 4 of those 12 drains lost 60 ms, against none before. With it 3 did, and the 64 drains suggest that this was noise. Its benefit is not shown.

**Cost.** A drain that replaces standbys takes up to 10 s longer, and each client of such a room gets one or two more ICE restarts. Each room that leaves an overloaded node has the gap of a drain.
If the store fails during a replacement, that room cannot move, and is taken over at the node's exit. An upgrade from 7f5a4ee waits up to 90 s more for each loaded node.

**Not prevented.** A drain still overloads a peer if the store is down, or if its 8 s of ICE restarts do not suffice. So does a drain of 7f5a4ee whose only empty peer is in its own zone. Part 2 then repairs it.

**Tests.** `TestRollingRestartOverloadsNoNode`, `TestOverloadedNodeMovesOnlyItsExcess`, `TestRefusedRoomMovesToPeerThatIsNotItsFirstStandby` and `TestReadinessWaitsUntilOlderPeersHaveRebalanced`.
`TestDrainWithoutStoreKeepsOverloadedStandbys` checks that the plan does not block a drain during a store outage.

`TestDrainWithoutStoreOverloadsNoPeer` is an expected failure, with 180 participants on a node of 150. It passes with the store up. Simultaneous drains were [fixed later](simultaneous-drains-overload-peer.md).
