# Delayed clients made healthy nodes give up their rooms

**Found by** an independent tester (a model).

**How it showed.** With 24 members at a round trip of 4 s, each of four nodes reported a media fault, and 28 other calls moved about 100 times in 80 s.

**Cause.** An owner's ICE agent replaced its pending check whenever it preferred another pair, and discarded the late response. The standbys kept theirs, and the owner was allowed 1.5 s more, whatever the round trip. The finding then moved every room.

**Fix.** The response to the oldest check validates a pair. The owner gets twice the time that the standby took, and a handshake three times that of its checks before it suggests a wrong MTU. A finding starts with a [trial](../trial-moves.md).

**Test.** `TestSlowClientWithTwoAddressesReachesAnOwnerAsSoonAsAStandby`, `TestOwnerGetsLongerForAClientThatWasSlowToReachAStandby`, `TestHandshakeOfASlowClientIsNotStalled` and `TestFaultThatMovesWithItsClientsCostsEachNodeTwoTrials`.
