# A `dataGap` with nothing missing, at the leave of an absent sender

**How it showed.** `go run ./test/blackbox -seed 1006` had 76 violations of "data gap cause". Each came with the timeout of a member that had vanished before the store and its owner were lost.

**Cause.** Only a resume that was attached when the log loaded could show that a sender's messages had survived. Three kinds of evidence were unused.

| Evidence | Fix |
|---|---|
| The old owner knew that the sender was detached or leaving, with no pending message. | It replicates `MemberState.FinalDataIndex`. A successor whose log has that index needs no resume. |
| The sender had resumed provisionally during the outage, and vanished before the load. | The member keeps the position of each resume. That replaces the special case for a leave. |
| After a restore, a member had received the backup's last message. | The loss record ends at the header's `LastIndex`, and not after it. Later messages are left to the senders' positions, as for a standby's copy. |

A stale `FinalDataIndex` would hide a loss. So a resume clears it, and the sender's messages wait until each standby has acknowledged that or has failed.
The round trip overlaps the client's own. A hung standby delays such a sender by up to the 600 ms of `StandbyTimeout`, and nobody else.

| Rejected, without a trial | Reason |
|---|---|
| The checker allows the gap | One closed browser tab in the last 30 s would still mislead the whole room. |
| No gap at a timeout | An echoed message could be lost without notice. |
| Every echo waits for the standbys | A hung standby stops all chat, and an owner must still continue alone. |
| The gateways remember each room's last index | The fault of seed 1006 also kills a gateway. |
| A `FinalDataIndex` for every idle sender | Each first message would wait for a hung standby, and the second limit below would apply to everyone. |

**Limits.**

- A sender is attached when its owner and the store are lost, and no resume or reattachment follows. The gap stays, since its last message may have reached no standby. The black-box checker reports it if it comes over 3 s after the fault.
  So does a restore without surviving nodes, for a sender that never returns.
- The review below brought the gap back for a silent owner, and for any second fault of a node.

**Tests.** `internal/sfu/control/data_absent_sender_test.go`. All 12 cases of absent senders and two of the four restores fail without the fix. A build that never clears the index fails the two tests of a returning sender.

**A miss of the first fix.** It passed seed 1006. `-seed 1007 -faults wipe-store-kill-owner,kill-gateway -rounds 8` passed too, but counted 10 gaps within the checker's 3 s, with nothing missing.
A sender had resumed, and its removal committed before the log's last page arrived, so its position was deleted with it. The set of unverified senders now keeps such a member
(`TestSenderThatIsRemovedDuringTheLoadOfTheLogCausesNoGap`). So read the report's count of gaps, and not only its violations.

**A second miss.** With that fix, seed 1007 had no gap, but seed 1006 **failed with 2 violations**. After the restore, an absent sender was removed by an `end`, and the gap also went to two members that had joined since.
A loss record now exempts those who joined after the loss of the store (`LastAffectedID`). Seed 1006 has not run since that change.

## Review: the silent loss that the fix had added

A standby is cut off or paused for over 600 ms, and misses a sender's resume. The store and the owner are then lost, and nobody who saw the message returns.
The standby's `FinalDataIndex` was outdated, so the room got no gap. A provisional resume's position had the same fault, if its sender went back to the earlier owner.
The owner had taken a timeout for an acknowledgement.

| Option | Verdict |
|---|---|
| The owner waits until a silent standby acknowledges, restarts or is retired | One dead host stops a returning sender's chat until an operator acts. |
| Trust the index after the owner's connection has closed | The other standby can have claimed the room, and be lost with the store. |
| Remove `FinalDataIndex` | It closes every case, and brings back the gaps of seed 1006 after a plain crash. |
| **Trust it only if the successor has stayed in contact with every node, apart from the owner's exit** | Chosen. Contact counts from a second before the replica's last message until the claim. A successor does not replicate an inherited index. |

All five cases of `TestLostMessageOfASenderWhoseResumeAStandbyHasMissedIsReported` lose the message silently without the rule.

**What remains.** A firewall resets the owner's connections to the other nodes, and no other node's. The owner continues with the store, and both are destroyed before the partition heals.
Each survivor then has the inputs of a crash of that process, so a design that reports this loss also sends a gap after every such crash. A member that joins in that partition was always lost in the same way.

## Review: senders that have no position

Two features of the same day had senders that this design does not ask. Each lost a confirmed message without a gap (`data_witness_test.go`).

| Sender | Fix |
|---|---|
| The server API. Its message for an offline member followed the backup, or reached no standby. | It is confirmed after the standbys' acknowledgements. The header says that the room has had one, and such a room gets a gap unless it continues from a replica that has stayed in contact. |
| A guest that was admitted after the backup. It waits again, so its position was never read. | The position counts. Without such a replica, members that lack the `data` right must show theirs too. |

The server API's first message in a room can still be lost without notice, if no member that saw it returns. Reporting that needs a gap in every room after each restore, also in those without chat.
