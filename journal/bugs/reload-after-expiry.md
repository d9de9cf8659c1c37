# A reload after the token had expired locked a member out

**Found by** an independent tester (a model).

**Symptom.** The meeting page said that the link had expired, during the call.

**Cause.** A return needed a leave by timeout, and a reload leaves by request or not at all. The SDKs gave out the return token only after a timeout.

**Fix.** A return continues a present member, or one that has left within 10 minutes. The page saves the token when it has joined.

**Tests.** `TestMemberReloadsAfterItsTokenHasExpired`, and `test/browser/reload.test.js`.
