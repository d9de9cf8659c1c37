# A second holder of an invitation passed the lock and replaced the guest

**Found by** an independent tester (a model).

**Symptom.** An admitted guest's link, opened in another browser, was in at once with the guest's rights.

**Cause.** Admissions and promotions belonged to the identity, which every holder of the link shares.

**Fix.** An invitation inherits only from the member that its return token names. Another holder is a newcomer, and cannot replace a connected guest. See [admission.md](../admission.md).

**Tests.** `TestAdmissionOfAnInvitationBelongsToItsClient`.
