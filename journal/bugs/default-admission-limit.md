# The default limit admitted twice what a node carries

**Found by** the runs of `twice-the-load.yaml` (K29), and by a scenario of an independent tester (a model): three nodes of one core, a surge of 1,020 joins beside 300 members, and then a crash.

**How it showed.** Good links stalled for 1.6% of the time, or 9.9% on a busy host, half of it in paused tiles.

**Cause.** A node projects its capacity from its participants and its CPU use. A newcomer counts at once, but costs little until it has connected and ended its slow start. So a surge raised the projection, and only the limit of 450 a core held.
Shedding then paused 40% of the tiles in the same step in which it went down to the fallback streams.

**Fix.** With the default limit, a node takes a new room beyond 220 participants a worker only if its CPU use, attributed wholly to those who have been there for 12 s, shows that it fits. Resumes, rejoins and takeovers pass no admission, as before.
Shedding step 6 now sends only the fallback streams, and step 7 pauses 60% of the tiles.

| Option | Result |
|---|---|
| A default of 250 | The test at a tenth of the size failed on 3 of 10 seeds, with up to 1.6%. On real processes the stall was 0.40%, at 83% quality. |
| A default of 220 | 0.15 to 0.81% on those seeds, and 0.47% at 91% quality. But calls without cameras lost half their capacity, and nodes of one core refused a quarter of the brief's peak in `TestLoadIsBalancedAndControlTrafficIsFlat`. |
| Count only settled participants, above 30% utilization and half of any limit | No gain: 1.5 to 14%. The surge is admitted before the utilization reaches 30%. |
| **220 until measured, and 450 after** | Chosen. A limit that an operator sets is a measurement, and applies at once. |

`load` of that scenario on two nodes of one core, with 384 members and 55 s, on a host with a load average over 70; one run each:

| | Admitted | Good links: stall; quality; delay at p95 |
|---|---|---|
| Before | 360 | 0.66%; 39%; 185 ms |
| After | 252 | 0.66%; 90%; 175 ms |

The generator had only two cores, so this run does not reach 450, and does not show the stall of the report. Nor does `sim` at full size: 0.18% on one core and 0.26% on 0.6, since it charges 3 µs for a packet.

An independent tester (a model) then found that such a node still reported its whole capacity as free. The metric, `full` and the gateways' placement now use what it admits.

**Cost.** By default, a surge beyond 220 a worker waits up to 12 s. A new room counts as 6, so with calls of two on three nodes of one worker that begins at 50 people a node, not 100: the tester's joins waited 9.6 s. An earlier measurement would mistake the first, lone members of meetings for cheap calls. A client without fallback streams saves nothing at step 6.

**Tests.** `TestSurgeIsAdmittedOnlyAsFarAsMeasuredCPUAllows`, `TestSurgeAndACrashRarelyStallGoodLinksAtTheDefaultLimit`, `TestSheddingSendsOnlyFallbackStreamsBeforeItPausesATile`.

## On real processes

`load` ran three nodes with one core each, a surge beyond their capacity, and then a kill. 610f9f27 and fa9e1336 alternated on a quiet machine, on three new seeds.

| | Before | After |
|---|---|---|
| Admitted, of 1,320 | 714, 804, 738 | 636, 600, 630 |
| Stall on good links | 0.19, 0.97, 0.31% | 0.16, 0.21, 0.15% |
| Quality on good links | 78, 69, 85% | 91, 83, 92% |
| Video gap at p99 after the kill | 783, 702, 714 ms | 581, 553, 561 ms |
| Violations | 4 of promise 2, none, none | None |

In the table, the rule admits 11 to 25% fewer of such a surge. The old limit also kept the stall under 1% on this machine; a busy host was not measured.

## A regression: small rooms without video

**Found by** an earlier tester's script, which starts 81 rooms of one member on a node with two workers. The last 8 were refused, since the limit of 220 counts each new room as 6.

| Option | Result |
|---|---|
| Compare the 220 with the members who have joined | Rejected by arithmetic. Members arrive scattered, so 74% of the rooms of 6 have opened when 20% of the people have joined. Their later members cannot be refused, so the limit would admit as much as 450 does. |
| Apply it only to rooms whose first member has a camera | Rejected: with 80% cameras, 74% of such rooms have a member without one, whose join opens the room. |
| **Weigh the two limits by the node's present participants** | Chosen. The 220 is the cost of calls with cameras, so it counts for those in rooms that have had video, and 450 for the others. Joins that are not yet committed count as video. |

**Cost.** An empty node admits up to 450 a worker of a surge whose cameras all start late. A surge of video calls of two still waits up to 12 s beyond 36 rooms a worker, unless their tokens have a `sizeHint`: when a room opens, nothing else tells its size.

**Test.** `TestSurgeOfSmallRoomsIsLimitedOnlyIfTheyHaveVideo`.
