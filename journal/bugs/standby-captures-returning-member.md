# A cut-off standby captured a member who returned from an outage

**Found by** an independent tester (a model), with real processes. A standby took a call in a partition, and the owner took it back while one member was offline. That member returned through the standby's gateway.
Its resume was confirmed, it heard nobody, and the owner timed it out, in 3 of 3 runs.

**Cause.** Any client's media or resumed session showed the standby that the owner had not taken the call back. But the owner does that without the clients that are offline.

**Fix.** Once all media has stopped, only the last senders can give that proof, until one of them sends again. They would have been taken back. Any other member is refused, and tries another gateway.
The tester's script passes in one zone, with resets, and after a removal.

**Cost.** After a real loss of the other hosts, a member whose outage began over 1 s before the last sender's waits for that sender or the store, unless that sender had resumed here and has not quit.

**Test.** `TestUnclaimedOwnerRefusesAClientThatWasOfflineWhenTheOthersWereTakenBack`, and `TestClientsReturnFromOverlappingOutagesAtAnUnclaimedOwner` for the crash.

**Open.** A second tester (a model) showed that cost with real processes. Two members had an outage of 35 s, and the third exited 3 s into it. The two had no audio for the remaining 25 s, in 3 of 3 runs.
If all three went offline together, audio returned within 1 s. `TestMemberResumesAtAnUnclaimedOwnerAfterTheLastSenderHasQuit` is the expected failure.

**Attempt, not kept.** Once every last sender had quit, any member could give the proof. That passed the test. But a sender that changes to the previous owner's gateway also closes its connection and stops its media here.
The standby then confirmed the resume of a member whose call had been taken back: `TestUnclaimedOwnerRefusesAClientThatWasOfflineWhenTheLastSenderChangedSides`. It cannot distinguish the two, and `unavailable` is never false.
