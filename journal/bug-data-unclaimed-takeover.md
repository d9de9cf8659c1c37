# A store write did not fence a standby that had already taken over

**Found by** an independent tester (a model).

**Symptom.** In a partition with the store's majority on the owner's side, a standby took over and could not claim. The owner echoed five messages after its store write. The later claim won, and in 5 of 9 runs nobody was told of the loss.

**Cause.** The owner took its write for proof that no standby had the room. It proves only that no claim has committed.

**Fix.** The loss is reported; the messages are not recovered. Each such write allocates a serial and records it in the header as `fencedSerial`. A new owner whose replica has not reached that serial adds a gap entry when its claim commits. A standby that answered has the serial, and reports nothing.

Rejected: waiting for the silent standby, which would end chat for good when a host dies; letting the claim lose, since the clients have moved to its epoch; and comparing the header's write time, which would report a gap after any join in flight.
Sending the superseded owner's log to its successor would recover the messages. It needs a second transfer protocol and a rule for senders who have left, and was not attempted.

**Cost.** One optional header field, which the earlier release ignores. After such a partition the notice also appears in rooms that had no message.

**Test.** In `internal/sfu/control`: `TestClaimAfterTheOwnerHasEchoedAloneReportsTheGap` and `TestStandbyWithTheHistoryReportsNoGapAfterTheOtherWasFenced`; `TestClaimAfterTheOwnerHasEchoedAloneKeepsTheMessage` is expected to fail.
