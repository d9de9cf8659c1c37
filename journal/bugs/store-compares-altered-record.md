# A store member that compared an altered record gave old answers for 30 s

**Found by** the author of [the check of served records](store-serves-altered-record.md) (a model), who left it open.

**Cause.** Each member evaluates a write's conditions on its own database. One whose record was altered skipped an acknowledged write, and nothing noticed until that record was read.
The same mistake made a conditional read answer that its condition had failed.

**Fix.** etcd logs each request on its apply loop just before it applies it. A logger core takes the request from there, reads the compared records and checks their CRCs.
So the member is marked as damaged before any linearizable read can see the skipped write. A read's conditions are checked before its reply.

| Rejected | Why |
|---|---|
| Comparing checksums in the members' polls | Wrong answers for 200 ms instead of 30 s |
| A marker write in each failure branch | It changes revisions and backups, and a full store refuses it |
| Wrapping etcd's backend | A snapshot from the leader replaces the backend |

**Cost.** Each compared record is read twice, and etcd formats debug messages that are dropped. In `BenchmarkRosterJoins`, on three cores, a join took 347 to 471 µs of the store's CPU instead of 261 to 321 µs.

**Limits.** The hook depends on a log message of etcd; the first test fails if an upgrade removes it. A watch on the damaged member is not ended until the member stops, at its next poll.

**A later check** of the source of etcd 3.7.4 found no supported replacement. The applier and the backend's hooks are private fields, and a gRPC interceptor sees only its own member's requests, not the entries that Raft delivers.
With the hook's message changed, the first test failed in four of four runs. The hook also enables the debug level, at which etcd's interceptor formats every request; that share of the cost was not measured.

**Tests.** `TestMemberThatComparedAnAlteredRecordServesNoOldValue`, `TestMemberThatComparedAnAlteredRecordFailsNoConditionalRead`.
