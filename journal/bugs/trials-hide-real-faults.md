# The guards against false suspicions hid real faults

**Found by** an independent tester (a model), in the first version of the [trials](../trial-moves.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node without the store kept its rooms and stayed ready, while the store stalled for 1.2 s in every 8 s | One slow reply disqualified a peer as a witness for 10 s | The share of stalled time counts, and after 30 s any peer's reply does | `TestNodeWithoutStoreGivesUpItsRoomsWhileTheStoreStallsBriefly` |
| Behind a node's firewall, new members waited 17 s for audio instead of 7 | One slow member failed the only trial | A refutation takes two failed trials, or four that were only slow | `TestOneRoomThatDoesNotRecoverRefutesNoRealFault` |
| With the same stalls, calls never got a far standby back | Each stall restarted the hold time of every optional change | A change that adds protection waits only while a transaction is failing | `TestFarStandbyReturnsWhileTheStoreStallsBriefly` |
