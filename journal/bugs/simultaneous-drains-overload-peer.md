# Simultaneous drains overloaded a peer beside an emptier one

**Found by** a developer (a model), as a limit of [the plan of a drain](rolling-restart-overloads-node.md). Two drains put 192 participants on a node of 150, while another had capacity.

**Cause.** Each drain added only its own rooms to a peer's reported load.

**Fix.** A heartbeat reply has the participants that the peer is about to get from the other draining owners. Owners tell their standbys of a pending replacement, so that count follows the plan and not the present ranks.
Beside another draining node, a plan lasts at least 400 ms, by when the loads include that drain.

The runs below drain two or three of 4 to 9 nodes of 150 participants, 0 to 2 s apart, and leave the others 80 to 90% full, or 75% in one layout.

| Option | Runs with a node over its capacity | Highest count |
|---|---|---|
| Before | 33 of 120 | 246 |
| Count the rooms of the present first standbys | 3 of 120 | 170 |
| The same with the 400 ms | 8 of 240. Three drains kept replacing standbys for 10 s, since each saw the others' choices seconds late. | 190 |
| Count the planned first standbys, without the 400 ms | 2 of the 80 that start together | 158 |
| Both | 0 of 240 | 148 |

**Cost.** Up to 400 ms more for such a drain. `Load.OtherDrainCount` and `Replication.IsFirstRetiring` are new. An older standby reports no count, and an older owner's rooms count at their first standby.

**Open: a drain while the store is down.** In `TestDrainWithoutStoreOverloadsNoPeer`, the two nodes that hold grants have 300 of capacity for 360 participants, so only a new grant could avoid the overload.
An epoch is issued by a write of the header, and two nodes with one epoch would share SRTP nonces. Keeping the rooms would pass that test, which does not end the process, but the same standbys would take them over at its exit.
Where the second standby is the emptier one, a handover to it would leave the room without any standby for the whole outage. Neither was built.
Waiting for a short outage to end was judged without a run: `TestDrainWithoutStoreKeepsOverloadedStandbys` requires the rooms of the same cluster to move within 3 s.

**Tests.** `TestSimultaneousDrainsOverloadNoPeer` and `TestDrainOfAWholeZoneOverloadsNoPeer`.
