# The gap between two recorders was listed as 4 s when 22 s were missing

**Found by** an independent tester (a model), in 4 of 4 runs. A recorder crashed, and the room's owner changed before the next one started in another output directory.

**Cause.** The predecessor's last sign of life was only in the owner's memory. The next owner used the time of its own claim, and the recorder listed that lower bound as exact.

**Fix.** The header stores the sign every 5 s, and the time that a recorder continues from with its join (`roster.RecorderTimes`). A recorder that lived under 2 s may have no manifest, so its successor lists its gap too. See [recording-state.md](../recording-state.md).

**Limit.** After a change of the owner, the age compares two nodes' wall clocks.

**Test.** `TestSuccessorLearnsThePredecessorsAgeFromAnyOwner`.
