# An orderly stop of the cluster blocked all joins

**Found by** an independent tester (a model).

**How it showed.** Every process got SIGTERM at once, and the nodes returned at new addresses. No join succeeded until `admin open-generation`.

**Cause.** The store exited before the nodes could store their retirement. Its restart might have hidden a rollback, so the earlier nodes were awaited.

**Fix.** Members [record an orderly stop](../orderly-stops.md), and the store then keeps its ID.

**Tests.** `TestJoinsNeedNoEarlierNodeAfterAnOrderlyStopOfTheStore`, `TestStoreIDChangesUnlessMostDisksAreFromAnOrderlyStop` and `TestRollbackIsExcludedOnlyIfTheOtherMembersAreNoQuorum`.
