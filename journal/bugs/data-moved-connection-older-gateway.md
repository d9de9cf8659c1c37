# A connection that an older gateway moved lost acknowledged messages

**Found by** a model that read the code, and confirmed in virtual time only. After a partition, 187 of 200 messages of a client without `firstPending` arrived.

**Cause.** A gateway of commit 7f5a4ee does not [mark a reattachment](data-moved-connection.md). The owner took the missing mark for a new connection, and skipped the sequences before its first message.

**Failed attempt.** With only `IsFirstAttachment` trusted, such a sender got no echo within 40 s of the loss of all holders: its sequence stayed unknown.

**Fix.** If the gateway sets neither mark, two successive connections must begin with the same sequence. A message that overtook the repeats on one connection follows them on the next.

**Cost.** One more reconnection in this case, during an upgrade.

**Limit.** The owner is still misled if the gateway also moves the second connection, amid the repeats and exactly before that message. That case has no test.

**Tests.** `TestMovedConnectionOfAnOlderGatewaySkipsNoMessage` failed before the fix, and `TestNewMessageThroughAnOlderGatewaySkipsNone` with the failed attempt.
