# `load` killed a draining node

**Found by** an independent tester (a model), comparing `load` with `sim`.

**How it showed.** With `recover_after: 100ms`, the node never logged "drain finished", and the report still listed a drain. A panic after SIGTERM did not fail the run.

**Cause.** Recovery sent SIGKILL at once. SIGTERM marked any exit as expected.

**Fix.** Recovery waits for the exit on a timer, as in `sim`, so that other faults keep their schedule. After SIGTERM, only status 0 or death by that signal is expected.

**Cost.** None.

**Tests.** `TestLoadLetsDrainFinishBeforeRestart`, `TestCrashDuringDrainIsReported`.
