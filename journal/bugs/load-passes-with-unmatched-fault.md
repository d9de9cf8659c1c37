# `load` passed although `--fault-at` had missed the failure

**Found by** an independent tester (a model): a `--fault-at` that matched nothing printed a warning, and the command exited 0.

**Cause.** Such a fault was only listed as not run. With a wrong time or address, the real takeover counted as spurious, and promise 3 was not checked for it.

**Fix.** An unmatched `--fault-at` makes the run invalid if it also has a spurious takeover.

**Rejected.** Failing every unmatched `--fault-at`. The manual of commit 7f5a4ee asks for the option whenever a node is failed, and that node may have no call of the run or of the shard.
Such a run still exits 0, and its `PASS` line counts the fault as not run.

**Cost.** A run whose `--fault-at` rightly matches nothing is invalid too, if it has an unrelated spurious takeover.

**Test.** `TestUnmatchedFaultInvalidatesARunWithAnUnexplainedTakeover`.
