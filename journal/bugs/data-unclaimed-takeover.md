# Messages that an owner echoed beyond a partition were lost

**Found by** an independent tester (a model), on real processes.

**Symptom.** In a partition with the store's majority on the owner's side, a standby took over and could not claim. The owner echoed five messages after its store write. The later claim won and discarded them.

**Cause.** The owner took its write for proof that no standby had the room. It proves only that no claim has committed. The owner echoed with the store, the standby with the second standby, and those two sets do not intersect.

| Option | Verdict |
|---|---|
| Report a gap, by `fencedSerial` in the header | The first fix. The messages were still lost. |
| The owner waits for a silent standby | Chat would end for good when a host dies |
| The fenced standby's claim loses | Gateways, standbys and clients all follow the highest epoch, also in the earlier release |
| Both sides echo, and the logs are merged | A sender that changes sides has its earlier messages arrive after its later ones, and the SDKs drop them |
| **The new owner delivers nothing until it knows that it lacks nothing, and otherwise fetches the old owner's log** | Chosen. docs/failover.md has the rules. |

A random search over single partitions found further holes, each of which is closed:

- Resets cut a standby from the owner and every gateway. The owner took it for exited and wrote nothing. It now writes the serial too, and a new owner needs a gateway connection that has outlasted the takeover.
- A standby that answered again just as it was replaced had already taken over. Every release is followed by a fence.
- A node without a replica claimed the room while its holders served on the other side. It fetches the log too.
- Verdicts from before the partition's end made the new owner give up one millisecond before the log arrived.

**Cost.** After a takeover, messages wait for the claim. Without the store they wait until every gateway has probed the old owner, about 150 to 400 ms, and for the store if a gateway is lost too.
If an old owner that has echoed alone stays unreachable, they wait up to 30 s, and `dataGap` follows. There are two new messages between nodes; a node of the earlier release does not answer them.

**Still open.** If no gateway reaches any holder, a claim reports a gap at once, although the holders may be running. So does a new owner that delivered while no gateway reached the old one, if that one later echoes too.

The gap after 30 s is `TestEchoedMessagesSurviveAPreviousOwnerThatStaysUnreachable`. A wait of 24 hours was tried. It passed that test and failed 7 others, in which the room must continue beside a silent owner.
Only the unreachable nodes have those messages, and a crashed node is as silent as they are. So any limit loses them in a longer partition, and no limit ends a room's data messages for good after a crash.

**Tests.** In `internal/sfu/control`: `TestClaimAfterTheOwnerHasEchoedAloneKeepsTheMessage`, `TestRandomPartitionLosesNoEchoedMessage` (5,000 schedules passed) and `data_inheritance_test.go`.
