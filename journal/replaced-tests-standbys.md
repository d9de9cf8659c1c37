# Tests replaced with the verification of successors

Both waited for a node that reaches no client to displace a standby, which no longer happens.

| Test | Replacement |
|---|---|
| `TestRoomFailsOverTwiceWhenTheStoreFailsDuringAFailedReplacement`, an expected failure | `TestRoomFailsOverTwiceWhenTheStoreFailsWhileABlockedSuccessorIsProbed` has the same cluster, faults and deadlines. It takes the room whose clients are first offered that node. |
| `TestInheritedUnreliableStandbyThatReachesNoClientLosesTheFirstRank` | `TestInheritedStandbyThatReachesNoClientLosesTheFirstRank` blocks the node when it has become a standby, and has the same deadlines and checks. |
