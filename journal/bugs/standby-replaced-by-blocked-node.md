# A node that reaches no client replaces a working standby

**Found by** an independent reviewer (a model), with real processes. One of five nodes paused for 0.8 s, and its media port was blocked from then on.
About 10 s later it was the first standby of 3 to 13 of 32 rooms (8 of 8 runs). With the store down, two crashes then left 2 to 4 members silent.

**Cause.** A retiring standby was released after `retirementTimeout` for any live successor. That timeout is meant for a single client that only the old standby reaches.
[The relief of a full first standby](joins-refused-beside-unreliable-node.md) exposed it, since it tested the paths only of a peer that was already a standby.
An ordinary rebalancing to a new node with a blocked port had the same defect in virtual time, and relocations and drains use the same code.

**Fix.** The rules are in `cut_off_standby.go` and `isCoveredBy`, so they hold for every reason of a replacement.

- A standby that reaches a client of the owner is not released for one that [has failed to reach any](new-standby-without-media-taken-for-blocked.md), unless it drains.
- After 10 s the retirement is cancelled. Another peer, if there is one, takes the successor's second rank.
- A standby that has reached no client for 3 s is no successor until it reaches one, or for two minutes after its last duty.
- If a first standby that reaches no client is to be replaced, the second moves up. That was refused unless the second was the best peer.

The evidence covers all rooms of the owner, so that one client's firewall cannot stop a replacement.
Vacant ranks are filled as before: if they avoided such a peer too, one client's firewall could keep it from all duty.

**Result.** The reviewer's script passes 3 of 3 runs, with no first rank on the blocked node. The two runs whose logs were kept had 3 and 12 cancellations.
Joins beside a node that has paused still wait 0.0 s.

**Cost.** A failed replacement restarts ICE twice for the room's clients, and can recur every two minutes. A repaired node can wait that long for its share of the standby duty.

**Open.** A room has two grants, and a peer can check a path only with one. So the successor displaces the second standby for 10 s.
If the store fails in that time, the room has one failover during the outage. A third grant would change the protocol and the header.

**Tests.** Those in `cut_off_standby_test.go` fail without the fix. `TestRoomFailsOverTwiceWhenTheStoreFailsDuringAFailedReplacement` is the expected failure.
