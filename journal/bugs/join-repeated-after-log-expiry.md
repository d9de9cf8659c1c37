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

**Still open.** After the deletion of an ended room, the repetition starts a meeting with one member. The store then equals that before a first join, so only the third option could tell them apart.

**Tests.** `TestJoinThatIsRepeatedAfterTheLogHasExpiredAddsNoMember`. `TestJoinThatIsRepeatedAfterItsRoomWasDeletedAddsNoMember` is an expected failure.
