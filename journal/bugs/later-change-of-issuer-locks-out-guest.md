# A later change of a demoted host locked its guest out

**Found by** an independent tester (a model), on the first fix.

**Symptom.** The guest was reloading when the former host was blocked, and got `invalid-token`.

**Cause.** Every override of a demoted host, and every repeated removal, moved the version at which its invitations became void.

**Fix.** Only the loss of the right moves it.

**Tests.** `TestLaterActionOnAFormerIssuerLetsItsGuestReload`.
