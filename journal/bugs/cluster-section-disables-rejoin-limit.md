# A scenario's `cluster` section turned off the limit of a rejoin

**Found by** an independent tester (a model), 2 of 2 times; commit 7f5a4ee passes the run too. With `cluster: {gateways: 1}` in the file, `load --url --fault-at` passed rejoins of 11 s.

**Cause.** The checker stopped the clock during every fault if the scenario had one node or one gateway, whichever process had failed, and also on an existing cluster, to which that section does not apply.

**Fix.** A single fault stops the clock only if it hit that one process. A fault of an existing cluster names an address, so it never does.

**Cost.** None in the servers. An existing cluster that really has one node now fails promise 3 if that node stays down, as it does without the section.

**Test.** `TestRejoinClockStopsOnlyForAFaultOfASoleProcess` in `internal/testbed/checker`.
