# Untested constraints broke every later capture

**Found by** an independent tester (a model). In Chromium, `setCameraEnabled(true, {width: {exact: 99999}})` was cancelled at once, and each later plain enable failed with `OverconstrainedError`.

**Cause.** A call that captures nothing, because it disables or is cancelled, kept its constraints, and no later failure discarded them.

**Fix.** If the kept constraints cannot be satisfied, the SDK returns to those of the latest successful capture. Discarding those of every cancelled call would lose a valid choice of device.

**Cost.** Unsatisfiable constraints take a second capture request.

**Test.** `test/web/local-sources.test.js`; two cases failed before the fix.
