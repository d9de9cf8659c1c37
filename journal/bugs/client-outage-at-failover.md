# An outage of the clients just after a failover ended their call

**Found by** a developer (a model), as the remainder of [an earlier fix](unclaimed-room-refuses-resumes-after-client-outage.md). Two of three zones failed, with the store. The clients lost their network 1.5 s later, for 35 s.
With real processes every resume was then refused, and 0 of 200 audio frames arrived.

**Cause.** A client that stops sending within 4.5 s of the loss of a peer counts as having followed it. Only its media ended that, and a failed ICE agent needs signalling to send any.

**Fix.** Only a standby continues a session; any other node gives the client a new one. So if the owner has lost no standby since 4.5 s before the departure, a resume with its own session counts for 10 s as that client's media would.
The owner serves again once half of the departed clients have returned. All 200 frames now arrive.

**Cost.** If the other side of a partition has claimed the room, clients that were offline meanwhile get an outdated roster here. They already did after an outage that their ICE agents survived.

**Tests.** `TestCallContinuesAfterAClientOutageThatBeginsAtTheFailover` and `TestClientsReturnFromAnOutageThatBeginsAtTheFailover`. `TestUnclaimedOwnerRefusesAClientThatHasFollowedItsStandby` covers the exception.

## No fix is possible for an owner that has lost its standbys

The owner has one gateway, no store and no standby, and receives no media: the room has none, or its clients went offline at the fault.

1. The other zones have crashed. Resumes must continue while the store is down.
2. They are cut off. A standby has taken over with the store and has acknowledged a leave, so that member's resume must be refused.

The owner's inputs are equal, and a client that was offline knows no more. The other side cannot hold its leaves either: it sees the crash of one zone, after which leaves must continue.
The owner refuses, since `unavailable` is never false. `TestSupersededOwnerServesNobody` and `TestSupersededOwnerRefusesAClientThatWasOfflineAtTheTakeover` are the second history.
`TestMemberWithoutMediaResumesAtAnOwnerWithoutStandbysAndStore` and `TestCallContinuesAfterAClientOutageThatBeginsAtTheLossOfTheStandbys` are the first, and are expected failures.
