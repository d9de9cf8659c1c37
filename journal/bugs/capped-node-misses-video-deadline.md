# A node with a capped network missed promise 3

**Found by** an independent tester (a model), with `load scenarios/gray-failures.yaml`. A fifth of the node's members had no video for up to 6.5 s, and no timely rejoin. `sim` passed, because its cap also drops the heartbeats, which causes a takeover within 0.5 s. A milder cap shows it there too.

**Cause.** A trace of one run, from the start of the cap:

| Time | Event |
|---|---|
| 1.3 s | The smoothed loss passes 9%, and a round of path comparison starts |
| 3.5 s | 15 of 16 paths are worse than the standbys'. A second round starts. |
| 5.7 s | The fault is found, and one room moves as a trial |
| 7.6 s | The last room has moved |

Meanwhile some client always got 16 packets in a row, so the term of delivery went on, and confirmed the video watermark past paused tiles.

**Fix.**

- The loss is smoothed over 0.5 s instead of 2 s, and its start begins a term of delivery.
- One round suffices if the loss outlasts it, and three quarters of its paths are worse, among them six clients in three rooms.
- Such a finding tries four rooms at once, and judges them by all their members. With only the first two changes, the first trial took a room whose only lossy member had a weak link, and cost 2.8 s.

**Results.** Three nodes, 24 rooms, a cap of 17 Mbps, in `load` on four busy cores. The second program also has the other changes up to d8d072bf. The whole scenario was not run again on sockets.

| Seed | Affected | Violations before, after | Longest video gap before, after |
|---|---|---|---|
| 270110 | 56 | 18, 1 | 6.9 s, 4.2 s |
| 270111; the second run's generator fell behind | 50, 52 | 10, 2 | 6.6 s, 4.0 s |
| 4401 | 38, 40 | 2, 0 | 5.4 s, 3.6 s |

In `sim`, with caps of 22, 28 and 30 Mbps, 12 violations became 0, and the last room moved after at most 3.7 s instead of 7.6 s.

**Open.** Those three rejoins came 0.11 to 0.21 s late. Probably the loss showed only 1.5 s after the cap, and the video watermark trails the term by 1.2 s. A longer lag would cover that, and was not tried. No simulated run has shown it, so it has no test.
A cap just under the traffic still needs two rounds.

**Cost.** A loss of 2 s on a node now moves its rooms, where it took 4 s.

**Tests.** `TestCappedNodeLosesItsRoomsWithinTheDeadlineOfARejoin`, `TestOneRoundFindsOnlyALastingLossInSeveralRooms`.
