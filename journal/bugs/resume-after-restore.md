# A removed member resumed after a restore

**Found by** an independent tester (a model).

**Symptom.** Its access token was refused, but its resume token got a confirmed `joined` and new chat.

**Cause.** Only new joins were checked against the generation.

**Fix.** In a restored generation, a resume is checked by the access token of its member. See [admission.md](../admission.md).

**Tests.** `TestResumeAfterARestoreNeedsTheOperatorsConsent`.
