# Lost call records read as "None"

**Found by** an independent tester (a model). It showed after all nodes had restarted.

**Cause.** An empty search and a lost history look alike to the page.

**Fix.** It says that no record was found, and that a restart loses them.

**Test.** test/web/status-actions.test.js.
