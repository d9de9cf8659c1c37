# A holder of an invitation that had only waited evicted the admitted guest

**Found by** an independent tester (a model), on the first fix.

**Symptom.** With its own return token, it replaced the guest in a locked room.

**Cause.** The check for a present member was skipped for any join with an earlier member of its own.

**Fix.** It applies to every join with an invitation. A client replaces only its own member, one that has gone, or a waiting one if it was admitted itself.

**Tests.** `TestHolderThatHasOnlyWaitedCannotReplaceTheAdmittedGuest`.
