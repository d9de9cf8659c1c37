# A join that was repeated after 10 minutes added a member (partly open)

**Found by** an independent tester (a model).

**Cause.** Only the log had the `requestId` of a former member, and a token can outlast the log.

| Option | Against |
|---|---|
| A date in the join | It needs the client's clock or a round trip, and earlier SDKs send none. |
| One cancellation for each leave | One more key for each leave, and 10,000 of them after a town hall |
| A record at the room's release | Every ended room would stay in the store until its last token expires. Tokens of a day would retain 144 times as many as now. |
| **One record for each room, written when a leave with a valid token expires from the log** | Chosen. It misses a room that has been empty for 10 minutes. |

The record covers every leave in the log, so a room writes it about once in 10 minutes, within a transaction that it makes anyway. It has at most 1,024 joins, and keeps an ended room for at most 12 hours.

**After the room's deletion.** The repetition then started a meeting with one member. A date in the join would not have helped: a client whose join is too old can only start another, which adds the same member.
So the transaction that deletes or trims a room now appends its last joins to one record of its hash bucket, in 13 bytes each. The claim of an empty room reads that record, in the transaction that it makes anyway. A key for each room was rejected, since nothing would bound their number.

**Cost.** Up to 4 KB in each of 4,096 records, and in the reply to such a claim. A deletion takes one more read. Tokens that expire within 10 minutes of their leave add nothing.

**After a takeover.** The claim does not read the record, because that would add 4 KB to each of thousands of urgent claims. The new owner reads it before its first new join, which therefore takes one more round trip to the store, also after a move. Rooms without a join read nothing.
Skipping the read for a token of the last 10 minutes was rejected, since that would trust the issuer's clock.

**Still open.** A bucket keeps 256 joins. Any bound on the archive leaves such a case.

**Tests.** `late_request_test.go` in `internal/sfu/control`.
