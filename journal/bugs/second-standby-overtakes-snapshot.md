# Between distant zones, both standbys took over the same room

**Found by** an independent tester's script (a model's), in about one run of four, with zones 80, 150 and 220 ms apart. 150 seeds in virtual time did not show it.

**Cause.** The second standby skips its wait of two round trips if the first is silent too. Logs of real processes showed a healthy first standby whose snapshot and heartbeat replies were both over 140 ms late, just after its takeover.
The snapshot probably exceeds the congestion window of their idle connection; no packets were captured.

**Fix.** The first standby counts as failed only if its connection has closed, if it fell silent before the owner, or if it has answered nothing since the owner hung.
After one of its snapshots, the second waits four round trips for the next.

**A failed attempt** sent a small notice ahead of the snapshots. Rooms were still taken twice, presumably because one TLS record held both.

| Nine real nodes, 16 faults | Takeovers | Repeated |
|---|---|---|
| Before, kills and pauses | 275 | 2 |
| With the notice, kills | 172 | 2 |
| With the fix, kills | 171 | 0 |

**Cost.** If the owner exits just as the first standby hangs, a distant second standby waits two round trips longer.

**Test.** `TestSecondStandbyAwaitsSnapshotsThatWaitForTheCongestionWindow` in `internal/sfu/control`.
