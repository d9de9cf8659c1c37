# A moved connection's messages were acknowledged and never delivered

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a recovery without a standby and the end of a partition, 59 and 79 of 4,320 messages of clients without `firstPending` reached nobody, with no `dataGap`.

**Cause.** The new owner closed the sender's connection to learn its first pending message from the next one. That one reached the old owner, and its gateway later moved it to the new owner,
which took it for new. A later message overtook the repeats, and they were acknowledged as duplicates.

**Fix.** The gateway marks the attachment of a connection that has already received `joined`. The owner infers nothing from its first message, and closes it again if the sequence is still unknown.

**Cost.** One field between gateway and node, and one more reconnection in this case. A gateway that is not upgraded omits the field, which needed [another fix](data-moved-connection-older-gateway.md).

**Test.** `TestMovedConnectionWithoutFirstPendingSkipsNoMessage` in `internal/sfu/control`.
