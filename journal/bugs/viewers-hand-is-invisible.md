# A viewer's raised hand showed only in the open panel

**Found by** an independent tester (a model). A host with the panel closed never saw it.

**Cause.** Viewers have no tile.

**Fix.** A host's header has the count of the audience's hands.

**Test.** The first case of test/browser/host-actions.test.js.
