# A standby acknowledged roster changes and revocations that its copy lacked

**Found by** an independent tester (a model), with real processes, in [a withdrawn change](unreleased-room-has-no-revocation-copy.md). A developer (a model) then reproduced it without that change in virtual time, and found the second case by reading.

Both cases show when the room's other holders exit and every store disk is lost.

| Lost | Trigger | Cause | Fix |
|---|---|---|---|
| Every later join, update and leave of that owner | While a standby's connection to the owner is down, a draining holder sends it a later copy, and the room changes again | The owner's next delta starts before that copy's version. `Copy.ApplyDelta` dropped it and all later ones, and expected a snapshot that only a gap in the sequence numbers requested. | A standby answers `NeedsSnapshot` whenever its copy lacks the state of a delta |
| A revocation of an absent identity, or a cancellation | A reset of the connection loses its delta, and the room changes before the next replication | Such a delta uses no version, so the next one was applied. The snapshot that followed had the same header, and was ignored. | A snapshot with the copy's own header adds its removals |

| Rejected | Why |
|---|---|
| Skipping the changes that the copy already has | It repairs one cause. The check before the acknowledgement covers any, and uses the path of a lost message. |
| Applying no delta after a gap in the sequence numbers | Most lost messages have no delta. The copy would then lack a join if the owner crashed before the snapshot. |
| Replacing the removals with those of the snapshot | A snapshot can come from a holder that lacks one itself |

**Cost.** One more snapshot in the first case. A snapshot with an unchanged header sorts the room's removals. No message or stored format changes.

**Not prevented.** In the second case the copy lacks the removal for the round trip until the snapshot, without acknowledging it. A standby of commit 7f5a4ee has neither fix. Neither trigger was run on real processes.

**Tests.** `TestStandbyKeepsItsCopyCurrentAfterADrainingHolderHasSentALaterOne` and `TestStandbyGetsARevocationWhoseReplicationWasLost`.
