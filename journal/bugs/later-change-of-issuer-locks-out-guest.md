# A later change of a demoted host locked its guest out

**Found by** an independent tester (a model), on the first fix.

**Symptom.** The guest was reloading when the former host was blocked, and got `invalid-token`.

**Cause.** Every override of a demoted host, and every repeated removal, moved the version at which its invitations became void.

**Fix.** Only a new demotion moves it. The first fix required that the member had the right at that moment. Another tester (a model) showed that a host who had joined again with an ordinary token then kept its invitations.

**Tests.** `TestLaterActionOnAFormerIssuerLetsItsGuestReload`, `TestDemotionVoidsTheInvitationsOfAHostThatHasJoinedAgainWithoutTheRight`.
