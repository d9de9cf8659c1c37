# Pacing kept a backlog until the room's log dropped it

**Found by** an independent tester (a model), as a regression of [the pacing of bulk data](bulk-data-displaces-audio.md).
A steady stream of messages took 75 to 86% of a link of under 1 Mbps. After one short disturbance, echoed messages were minutes late, and then lost with `dataGap`.

**Cause.** Half of the link's rate is less than such a stream, so the backlog never ended and each measurement renewed the pacing.
A measurement of paced batches could also halve the rate again, for a client that takes no fragments.

**Fix.** One backlog is paced for at most 20 s in all, in periods of 4, 8 and 8 s, which adds at most 10 s of delay on a link that stays slow. Paced batches measure nothing.
The gateway sees only 128 KiB of a backlog, so it cannot tell a stream from the start of a file by whether the backlog grows.

Each row is one run of 200 s on real TCP. The figures are lost messages and the longest delay.

| Link, stream and disturbance | 7f5a4ee | Before | After | Audio received after |
|---|---|---|---|---|
| 700 kbps, 600 kbps, 3 s at 300 kbps | 0, 1.9 s | 215, 87 s | 0, 11.6 s | 89% |
| 600 kbps, 500 kbps in bursts | 0, 3.2 s | 81, 115 s | 0, 11.6 s | 87% |
| 400 kbps, 300 kbps, an outage of 2 s | 0, 2.5 s | 0, 101 s | 0, 6.6 s | 93% |

**Cost.** The rest of a longer transfer fills the link, as at 7f5a4ee. So does a steady stream while it makes up the 10 s: those runs had 7 to 20 rejoins, and 7f5a4ee delivered 97 to 100% of their audio.
The pacing stays because a file is the likelier use of a slow link than a stream that nearly fills it.

**Tests.** `TestPacingDoesNotKeepABacklogOfASteadyStream`. `TestPacingPeriodGrowsOnlyWhileTheLinkStaysSlow` expects the new periods.
