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

**Second fix.** Those three rejoins came 0.11 to 0.21 s late. The first guess was that the loss showed late. But every such tile was paused: the beacon stopped listing it then, so the client's
watermark rose to the last frame that the node had sent, and the cap had dropped. For 3 s after a term of delivery starts, the beacon now also lists the paused tiles that are owed, and the client counts what it has decoded.

In `load` on four cores, with three nodes, 36 rooms and a cap of 25 Mbps, on seeds 270110, 270111, 941 and 942:

| | Misses for video | Affected members that rejoin |
|---|---|---|
| Before | 4, 2, 3, 2 | 51 to 76% |
| After | 1, 0, 0, 0 | 80 to 89% |
| After, on seeds 951 to 953 | 0, 0, 1 | 50 to 87% |

The two that remain were 29 and 18 ms late, while the generator lagged by about 30 ms at p99. Those runs also had one rejoin for audio that was 2 ms late, and one window at 110.6% of a falling estimate. None of the four was traced.

**Open.** A cap just under the traffic still needs two rounds, and an inconclusive round is followed by a pause of 5 s. In `sim` of that scenario, the first takeovers can leave such a cap, and the other rooms then stay for 7 to 12 s.

**Cost.** A loss of 2 s on a node now moves its rooms, where it took 4 s.

**Tests.** `TestCappedNodeLosesItsRoomsWithinTheDeadlineOfARejoin`, `TestOneRoundFindsOnlyALastingLossInSeveralRooms`, `TestBeaconListsAPausedTileOnlyAfterALossOfTheNode`.

**A replaced test.** The first of these required every room to move within 4.5 s, and assumed that the cap causes no takeover. On 3 of 13 seeds it does, and an unrelated timer made the test's own seed one of them. Three rooms are then taken within 1.2 s, and the others stay with a cap just under their traffic: the open case above.
So the test had passed by its seed. Only after such a takeover may a member now stay, and it must then have all its audio and no stall from the deadline on. **That is weaker for those runs:** its tiles still change between the sharp and the fallback stream. A second seed keeps the original check at that rate.
