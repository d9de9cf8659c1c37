# The status page asked to repeat an action whose button was gone

**Found by** an independent tester (a model). It showed after a 202 for a removal.

**Cause.** The button belongs to the member, who has left the roster.

**Fix.** An unconfirmed outcome keeps its button.

**Test.** test/web/status-actions.test.js.
