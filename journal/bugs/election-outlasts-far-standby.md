# With two regions, a partition that cut off the store's leader split a call until it ended

**Found by** an independent tester (a model), on real processes, with nodes in two regions and only a store member in the third.

**How it showed.** No section was taken over, and the two halves of a call did not hear each other for all 20 s of the partition. That happened in 8 of 8 runs with one zone in each region, and 1 of 5 with two.

**Cause.** The far standby's only proof is a read of the store, which waits for the election. With two zones in total, `hasContactProof` took that late proof for the end of a partition, and waited up to 2 s more for TCP's backoff. The grant expired after 3 s.

**Fix.** For a section of a spanning room whose owner is in the only other region, that wait ends when the grant is 2 s old. The standby still needs the store's answer.

**Options**, in `sim`, with two regions of two nodes:

| Option | Result |
|---|---|
| Keep the replica for 10 s, and verify an expired grant in the header | The split of 14 s became 3.5 s. But a partition of 3 s then ended with needless takeovers in 11 of 12 runs with two zones in each region, against 1. The owner's `DepartureWindow` and `maxDepartureAge` also assume that no standby takes a room with media after `GrantLifetime`. Rejected. |
| No wait at all | Not run in `sim`. It gives up the protection after the briefest partitions too. |
| End the wait at a grant age of 2 s | Chosen. The remaining second lets the standby renew a proof that has aged out. |

**Cost.** The standby cannot tell an election from the end of its own region's partition. With one zone in each region, a round trip of 80 ms and 30 seeds:

| Partition | Before | After |
|---|---|---|
| 14 s: the longest audio gap | 14.1 s in one run, and 2.6 to 3.8 s in ten | 2.1 to 2.2 s in those eleven |
| 0.7 s: runs with a needless takeover | 0 | 0 |
| 1.5 s: the same | 0 | 27 |
| 2.5 s: the same | 0 | 28, one with new sessions |

Those takeovers lengthened no run's longest audio gap. With two zones in each region, 26 of 30 runs already had one at 1.5 s ([the open part of an earlier bug](healed-partition-takes-sections.md)).

**Open.** On a busy machine, the tester's script had a gap of 2.0 to 2.6 s in eight of ten runs, and still the split in two. Those two were not traced; a slow election is the likely cause.
An election that outlasts the grant still splits the call: `TestSectionOfACutOffRegionIsTakenOverAfterASlowElection` is marked. A third region whose nodes are registered but down keeps the full wait.

**Test.** `TestSectionOfACutOffRegionIsTakenOverAfterTheStoresElection` in `internal/sfu/control`.
