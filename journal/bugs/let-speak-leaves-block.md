# Let speak left a viewer blocked

**Found by** an independent tester (a model). Under Keep all muted the host read that she may speak. Her hand also stayed up.

**Cause.** The button only promoted.

**Fix.** It also ends her microphone's block and lowers her hand, before it reports success.

**Test.** The first case of test/browser/host-actions.test.js.
