# Members timed out while their gateway was saturated by a replay

**Found by** the author of [the paced replay](data-replay-bursts.md) (a model).

**Cause.** Compressing 9.4 GB for 3,000 members delays the gateway's other messages. Clients time out and redial, and the owner counted the failed attempts as their absence.

**Fix.** Once a second the gateway measures its wait for a compression slot. After three waits of over 100 ms, its heartbeats say that it is saturated. Meanwhile no member that was last connected there is timed out.

Each row is one run of real processes on three cores, observed for about a minute, which is less than the replay takes.

| Cores | Program | Members timed out | `dataGap` notices |
|---|---|---|---|
| Shared with the clients | Before | 16 | 8 |
| One for the gateway alone | Before | 0 | 0 |
| Shared with the clients | After | 0 | 1 |

So the clients' own lack of CPU is part of the trigger. In the last run every member had resumed within 25 s, so only the tests show the fix acting.

**Cost.** A member that vanishes from a saturated gateway stays listed until 30 s after the saturation. A heartbeat has a new field, which 7f5a4ee ignores.

**Still open.** A member that reconnects during such a replay loses the messages that are over 60 s old by then, with `dataGap`. No fix was tried.

**Tests.** `TestMemberIsNotTimedOutWhileItsGatewayIsSaturated`, `TestOnlyALastingWaitForCompressionIsSaturation`.
