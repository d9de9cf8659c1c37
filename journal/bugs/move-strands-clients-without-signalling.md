# A move for capacity ended the calls of clients without signalling

**Found by** the [run at full size](../full-size-run.md).

**How it showed.** After the loss of a region the gateways were overloaded, and so were many nodes. 17,386 participants who had survived the takeover lost their media for good, 15 to 45 s later. The logs had a planned takeover, and 10 s after it "the client did not move to the new owner".

**Cause.** A client learns of a standby from an offer, through a gateway. A move waited 3 s for every client to reach its target, and then assumed that the rest would rejoin, which needs a gateway too. In the same way, a retiring standby was dropped after 10 s, although it was the only one that a client knew.

**Fix.** A timeout now excuses only a client that knows the other node, because it has reached that or has answered an offer that lists it. Otherwise the move is abandoned, and the standby stays. Only a node that must exit, or suspects a fault of its own, moves regardless.
No optional change starts in a room with a connected client that has no signalling, unless the room lacks a near or a far standby.

**Cost.** One such client keeps its room on an overloaded node, and keeps `admin drain` from ending, until its signalling returns or its media stops.

That first fix left [the choice of the standby](move-ignores-the-second-standby.md) wrong.

**Test.** `TestNoRoomMovesAwayFromClientsWithoutSignalling`. The rule also covers a starved node, for which I found no case that failed before.
