# A removed host returned through its own invitation

**Found by** a review (a model).

**Symptom.** An invitation stayed valid for 4 hours after the removal or demotion of its host.

**Cause.** The token named no issuer.

**Fix.** It names the issuer and the roster version. A revocation or demotion stores the version up to which that identity's invitations are void. See [admission.md](../admission.md).

**Tests.** `TestInvitationIsVoidOnceItsIssuerIsRemovedOrDemoted`.
