# A drain that reached its 20 s limit exited with the only copies of ended rooms

**Found by** an independent tester (a model), as the remainder of [an earlier fix](concurrent-drains-lose-ended-rooms.md).
Every holder drained behind a slow link or a partition, the store was then wiped, and revoked tokens joined again.

**Cause.** A copy could leave a node only on its connection to a peer. The earlier entry called that unfixable, and overlooked that the store still has each room, and that the peer reaches the store.

**Fix.** While its handover is incomplete, a draining node writes every 2 s the names of the ended rooms that no remaining holder has acknowledged, under `handovers/`, for up to three peers.
Each step of a peer's scan reads its requests, and it loads those rooms from the store, eight at a time. A room that keeps its owner for waiting webhook events is included; the first version missed it.

| Real processes: three holders get SIGTERM, then the store is wiped | Revoked tokens that joined, of 200: before | After |
|---|---|---|
| 200 rooms, and the only peer is cut off from the holders | 190 | 0 |
| 1,000 rooms, and 20 KB/s to that peer | 132 | 0 |

| Rejected | Why |
|---|---|
| A longer drain | The 20 s are promised, and a supervisor kills the process later anyway |
| A gateway as relay | The copies would still cross the slow link |
| A scan of all rooms when a peer drains | Its cost grows with the cluster, and not with the rooms at risk |
| A watch of the requests | It was built first, and is up to 5 s faster. It adds a stream for each node. Its first event also shifted the simulator's random numbers, so that a fixed seed met [the open overlap of two owners](two-owners-exceed-the-estimate.md), at 110.1%. Charging the new owner's limiter for 150 ms of the old owner's bytes changed none of the 12 worst of 45 seeds. |

**Cost.** One more range read in the scan's transaction. A drain that leaves another holder writes nothing. A peer of commit 7f5a4ee gets no request.

**Limit.** The peer needs up to 5 s and two reads for each room. If no node that stays reaches the store in time, or the holders are killed, no copy exists, which is the general limit of a loss of the store.

**Tests.** `TestEndedRoomSurvivesADrainThatReachesItsTimeout`, and `copy_requests_test.go` in `internal/sfu/control`.
