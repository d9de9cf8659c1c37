# The status page called a drain done at once

**Found by** an independent tester (a model). No call had moved, or could.

**Cause.** The operation only starts a drain, and every 200 read as done.

**Fix.** It reads as started, and names the state that ends it.

**Test.** test/web/status-actions.test.js.
