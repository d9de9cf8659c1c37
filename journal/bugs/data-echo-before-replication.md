# A superseded owner echoed data messages that its successor lacked

**Found by** an independent tester (a model).

**Symptom.** With the owner's zone cut off for 5 s, echoed messages never reached the members who had moved.

**Cause.** The owner delivered a message when each standby had acknowledged it or had timed out. A cut-off owner sees both time out.

**Fix.** A message is delivered when every node that could take the room over has it. A silent standby counts until its grant has expired and a store write has then succeeded.
One that has exited, restarted or declined does not count. An owner with no answering standby needs a store write after the message, unless it is the only node.
A new owner treats the inherited messages that were not yet delivered in the same way. [The options](../data-durability.md) were measured earlier.
Accepting the other standby's acknowledgement in place of the store write was rejected: with two zones, both may be on the minority's side.

**Cost.** In virtual time, a message waits about 3.2 s after a standby hangs. It waits for the store if that is down too, or if the store is down and no standby is left.
Each room writes its header once after a standby's silence. Senders are disconnected, and resume, while 2 MiB wait.

Two holes remained: [a reset](data-reset-taken-for-exit.md) and [a takeover without the store](data-unclaimed-takeover.md).

**Test.** `TestOwnerEchoesNothingThatAStandbyCouldLose`, `TestOwnerWithoutStandbyEchoesOnlyAfterTheStoreConfirmsIt` and `TestOverlappingFaultsLoseNoMessageSilently` in `internal/sfu/control`.
