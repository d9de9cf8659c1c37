# `load --url` passed a pause of every node

**Found by** an independent tester (a model).

**How it showed.** With every node paused for 4.8 s and no `--fault-at`, the run printed PASS at 16% audio loss.

**Cause.** The report saw a silence only at the end of the run, or before a new session or epoch. After the pause the same session continued, so only the limit of 5 s for a rejoin applied.

**Fix.** The downlink tap records every silence of over 3 s within an epoch, and the report checks those like the others. The original case is now invalid, and its control passes.

**Cost.** One comparison for each packet in the load generator.

**Tests.** `TestSilenceWithinOneSessionIsRecorded`, and "undeclared silence" in `TestUncheckedOutageOfExistingClusterFailsTheRun`.
