# A mute stayed pending for a waiting guest

**Found by** an independent tester (a model).

**Symptom.** After a crash, each `mute-all` took 3 s and named the guest.

**Cause.** A member without rights acknowledges nothing, and only one of three code paths exempted it.

**Fix.** `enforceRestriction` exempts it for all.

**Tests.** `TestNoRestrictionAwaitsAWaitingGuest`.
