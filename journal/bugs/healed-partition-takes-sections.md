# A region that had been cut off took healthy sections as the partition ended

**Found by** a developer (a model), in `sim`.

**How it showed.** 75 to 200 ms after a partition of 0.5 to 1.5 s, the far standbys in the cut-off region took every section that they backed. That happened in all of 64 runs with three regions.

**Cause.** A far standby may take a section from a silent region once the store answers it. Its read had waited in the partition, and returned while the owner's connection was still in TCP's backoff.

**Fix.** If every other region was silent, and no proof came for 100 ms, the standby waits for that backoff after the proof, as it does after a partition between zones. Clients that report a silence end the wait.

| Partition | Runs of 16 with a needless takeover, before | After |
|---|---|---|
| 0.3 s | 2 | 2 |
| 0.5 s | 16 | 7 |
| 0.7 s, 1 s | 16, 16 | 0, 0 |
| 1.5 s | 16 | 1, not traced |

**Open.** A partition that ends within those 100 ms leaves no sign. With 40 ms, 5 of 16 runs failed at 0.5 s, but a slow read in the store's own region would delay a needed takeover.
With two regions the rule is off: a late proof may follow the store's election, and waiting would let the grant expire. `TestBriefPartitionBetweenRegionsMovesNoRoom` stays marked, now for 0.5 s.

**Test.** `TestRegionThatWasCutOffTakesNoSectionAsThePartitionEnds` in `internal/testbed/sim`.
