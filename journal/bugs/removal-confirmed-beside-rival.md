# A removal was confirmed while the other side of a partition served the member

**Found by** an independent tester (a model) for rooms without media. A random search over single partitions then showed a false confirmation in 94 of 2,500 schedules, although the first two rows below were in place.

| Cause | Fix |
|---|---|
| After resets, a standby took a room without media, which its owner cannot notice | It needs the store, a majority, or every gateway's verdict. Meanwhile it keeps the replica, which holds the data messages, past the end of its grant. |
| The side with most nodes serves resumes without the store, and the side with the store confirmed removals | That side stores the removal and answers `unavailable` |
| An old owner took resets for exits, and served on without a proof | Closed connections count like silence |
| After closed connections, or a claim without a replica, the new owner confirmed at once | It waits 3 s, as after a silence |
| Both sides reached the store, and claimed the room from each other within milliseconds | An owner renews its key as soon as connections close. A lookup waits 450 ms for the first renewal of an owner that has just succeeded another. |

**Cost.** In a room without media, resumes wait for the store if a gateway and half of the zones have failed. While a gateway and most zones are lost, a removal or mute there takes effect but is answered with `unavailable`.
A removal within 3 s of a crash is confirmed that much later. A room whose new owner fails at once, with no standby left, is recovered up to 450 ms later.

**Lead.** By reading, a node that forgets the lost gateway confirms again. Partitions of 15 minutes did not show it.

**Tests.** `TestMinorityTakesNoRoomWithoutMediaAfterResets` and `rival_test.go` in `internal/sfu/control`.
