# After a restore, calls ended at their first resume if the gateways started late

**Found by** an independent tester (a model).

**How it showed.** The nodes started a minute before the gateways. A third of the calls got a final `token-expired` before `accept-earlier-tokens` could run.

**Cause.** The 15 s of retries counted from the room's claim, which the nodes' scan makes without any client.

**Fix.** They count from each member's first refusal.

**Test.** `TestResumeAfterARestoreIsRepeatedIfTheGatewaysStartLate`.
