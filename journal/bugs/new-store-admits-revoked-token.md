# A revoked token joined after the loss of every disk

**Found by** an independent tester (a model).

**Symptom.** With the default `store.expects_data`, the cluster took the empty store for a first installation.

**Cause.** An initial generation had no earliest issue time.

**Fix.** It has the time of its creation. See [admission.md](../admission.md).

**Tests.** `TestNewStoreRefusesATokenFromBeforeItsCreation`, `TestNewStoreAcceptsEachTokenThatMayFollowItsCreation`.
