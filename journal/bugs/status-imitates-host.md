# A guest with the status Host looked like a host

**Found by** an independent tester (a model). The two rows of the list were alike.

**Cause.** The role and the member's own status were one string.

**Fix.** The role is a badge, and the status is a quotation in italics. A list of forbidden words was rejected, since lookalike letters pass it.

**Test.** "a status is a quotation without the role's badge" in test/browser/host-actions.test.js.
