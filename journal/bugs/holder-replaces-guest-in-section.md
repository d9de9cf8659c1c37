# Another holder of an invitation replaced a guest who was speaking in a further section

**Found by** an independent tester (a model), on the first fix.

**Symptom.** The guest had lost only its WebSocket.

**Cause.** The room's writer has no session for such a member, so a closed connection counted as a client that has quit.

**Fix.** The section must also report that its media is absent.

**Tests.** `TestHolderCannotReplaceAGuestThatHasLostOnlyItsConnection`.
