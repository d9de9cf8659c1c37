# At the egress limit, a small call lost its video

**Found by** an independent tester (a model).

**How it showed.** With two workers and 8 Mbps, a viewer who needed 200 kbps was capped at 118 while others got 1.3 Mbps each.

**Cause.** The limit was divided among workers in proportion to their demand, and was max-min fair only within one.

**Fix.** Workers report the demand of each receiver. The control loop computes one share for the node. Giving each worker the sum of its fair shares was rejected: a worker with exactly its last demand would cut its receivers at every fluctuation.

**Cost.** With a limit configured, one slice for each worker and probe, and a sort while the demand exceeds the limit.

**Tests.** `TestEgressLimitIsSharedAmongReceiversOfAllWorkers`. It replaces `TestEgressLimitFollowsWorkerDemand`, which required the proportional division.
