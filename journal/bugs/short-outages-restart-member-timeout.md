# No member timed out while the store stalled every 20 s

**Found by** an independent tester (a model). With a stall of 0.8 s in every 20 s, six exited clients were still in the roster after 190 s.

**Cause.** Any failed transaction restarted the timeout of every member on that node. So did any moment without a gateway.

**Fix.** An outage takes twice its duration off each member's absence. For the store, the duration counts from the last result before a failure, since an idle node notices an outage late.
An outage of 30 s still restarts every timeout. The tester's six clients were gone after 41 s.

**Cost.** After a short outage, an absent member has less than the full 30 s to resume.

**Test.** `TestMemberTimesOutDespiteRecurringShortOutages` in `internal/sfu/control`.
