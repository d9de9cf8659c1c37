# A move went to the first standby, whatever its clients could reach

**Found by** an independent tester (a model), after the [first fix for clients without signalling](move-strands-clients-without-signalling.md). The other cases were known issues, or showed in reading the code.

**How it showed.**

1. A near standby is replaced while one client has no signalling. SIGTERM of the owner waited 15 s, and then ended that client's media, although it knew the far standby.
2. A crash of that owner did the same, from 10 s after the replacement on.
3. A client that reached only the second standby never got media.
4. A drain handed rooms to a peer that had lost its clients up to 0.5 s earlier. Without the store, no standby could take them back.
5. In the code: a trial for packet loss moved a room even if none of its clients could follow.

**Cause.** `GetMoveTarget` chose the first healthy standby without looking at single clients. Three predicates could then only veto it, each with its own exceptions.

**Fix.** One rule, in `sfu/move/target.go`: a room goes to the standby at which the fewest clients lose their media, and only if more would lose it by staying. Staying loses none on a healthy node, the affected ones in a trial, and all on a node that exits or is cut off.
A drain's target must have been acknowledged since the drain started. A new first standby leaves a takeover to the second for as long as some client knows only that one.

| Option | Verdict |
|---|---|
| Rank by clients inside `GetMoveTarget` | Not built. Every joiner checks one standby before the other, so drains and relocations would pick the far one at random. The first standby keeps its 3 s. |
| Never take over while no client could follow | Not built. A standby cannot tell a slow owner from a hung one, and its grant ends after 3 s. It waits 1.5 s. |

**Cost.** One client can send its room to the far standby, after 3 s in which its joins wait. A drain to an idle peer starts up to 0.5 s later.

**Open.** A standby still takes a room from a slow owner if some clients can follow and others cannot, since promise 3 holds for the former. A room does not move for one client while the store is down, since that would use up a failover.

**Tests.** `TestRoomGoesToTheStandbyThatAClientWithoutSignallingKnows`, `TestRoomMovesForClientThatReachesOnlyItsSecondStandby`, `TestDrainWaitsForPeerThatHasJustLostItsClients`. Case 5 has none.
