# The compaction test assumed a steady write rate

**Found by** a developer (a model): `TestCompactionBoundsTheDatabase` failed once with a peak of 273 MB. That run's log is lost.

**Cause.** The database holds up to a minute of history, so its peak follows the busiest minute. The test compared it with half of all the writes, and the writer's rate follows the machine's load.

**Fix.** The limit is what was written in the busiest 100 s. In a steady run of 4 minutes that is stricter than half. A store that never compacts fails at any rate.

| Run of 4 minutes | Peak | Previous limit | Limit |
|---|---|---|---|
| Undisturbed | 472 MB | 690 MB | 643 MB |
| The writer is stopped for 90% of the time after 90 s | 309 MB | 202 MB, exceeded | 397 MB |
