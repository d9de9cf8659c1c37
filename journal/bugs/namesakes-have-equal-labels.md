# Two members with one long name had equal labels

**Found by** an independent tester (a model). The waiting list and a host's questions did not tell namesakes apart at all.

**Cause.** The identity followed the name inside the ellipsis. Showing the identity first fails for identities with a long common prefix.

**Fix.** An ambiguous name also gets the member's ID, such as #7, outside the ellipsis: in tiles, in all three lists, and in questions and results.

**Test.** "namesakes differ where names are cut" and the double tap on Deny in test/browser/host-actions.test.js.
