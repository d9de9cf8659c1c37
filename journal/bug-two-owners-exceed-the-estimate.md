# Two owners together exceed the estimate

An independent reviewer (a model) found it in simulation, by adding up the bytes that the checker counts for each node apart. It is fixed for a drain, and open for a partition.

**Symptom.** In 8 of 1,600 extended schedules, a receiver was sent over 110% of the highest estimate among the nodes that were sending, and 117% at most (seed 96000372).
One drain suffices on full 700 kbps links: four of six seeds exceeded 110%. None of the six did with a kill, or without a fault.

**Cause.** The old owner still sends after the new one has started, and each stays within its own window. In seed 96000372, 160 of 710 kbps came from the old epoch. The product's code was not traced.

**Fix.** In a drain, [the old owner stops its video](bug-drain-overruns-slow-link.md). An owner that is cut off does not know of its successor, and no fix was tried for that. Once there is one, the checker should add up the nodes' windows.

**Test.** `TestOldAndNewOwnerTogetherStayWithinTheEstimate`. `TestCutOffOwnerAndItsSuccessorTogetherStayWithinTheEstimate` is the expected failure.
