# Tests replaced with the verification of successors

The first two waited for a node that reaches no client to displace a standby, which no longer happens.

| Test | Replacement |
|---|---|
| `TestRoomFailsOverTwiceWhenTheStoreFailsDuringAFailedReplacement`, an expected failure | `TestRoomFailsOverTwiceWhenTheStoreFailsWhileABlockedSuccessorIsProbed` has the same cluster, faults and deadlines. It takes the room whose clients are first offered that node. |
| `TestInheritedUnreliableStandbyThatReachesNoClientLosesTheFirstRank` | `TestInheritedStandbyThatReachesNoClientLosesTheFirstRank` blocks the node when it has become a standby, and has the same deadlines and checks. |
| The last check of `TestRoomsSurviveTheLossOfTheirRegionAndReturn`: a room takes its far standby from the returned region | A working far standby now stays, which the same test checks after a further minute. |
| The far regions in `TestRoomWithOneSectionMovesToItsMembersWithoutARejoin`: the nearest one | The standby in the region that the room has left stays as its far one. The owners, near standbys and deadlines are the same. |
