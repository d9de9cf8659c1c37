# A store over its quota refused joins silently, and for good

**Found by** an independent tester (a model), on an external etcd with a small quota. No join succeeded, and no log, metric or alert said why.
Two more faults were found by reading: a failed defragmentation repeated every 100 ms, and both followers could start one together.

**Cause.** The probes only read, and the callers discarded the errors of writes. etcd keeps its alarm until it is told otherwise, and its quota counts
the file's free pages, which a leader never gave back.

**Fix.** The store's client logs failed writes with their cause, at most every 5 s, and counts them. `StoreFull` fires on the count. Making nodes unready was
rejected, since their calls go on and no other node can do better. The leader selects one member at a time to defragment, itself too while the alarm is raised.
It clears the alarm once every database is under the quota. A failed defragmentation is repeated after a minute.

**Cost.** Under a leader of 7f5a4ee, upgraded followers do not defragment.

**Tests.** `TestStoreOverItsQuotaIsReportedAndWritesOnceSpaceIsFreed`, `TestOneMemberDefragmentsAtATime`, and the alert's case in test/alerts.test.yaml.
