# The minority side of a partition took a live room

**Found by** an independent tester (a model), on real processes.

**Symptom.** A cut-off standby took the room, and all clients followed it. It could not write the header, so the old owner went on admitting: a newcomer heard nobody for the rest of the partition,
and a removal was confirmed while the removed member was still heard.

| Cause | First fix, since undone |
|---|---|
| With resets, two closed connections counted as the owner's exit | If a gateway has not been heard since, a room with media needs the usual proof of majority |
| In a cluster of one zone, no proof was asked for | If a gateway fell silent too, most of the owner's peers or the store must answer |
| One client's outage was a gateway's whole report of silence | Two clients must report, or one for 1.5 s |

Without the store, a standby cannot tell a partition from the failure of everything else, so a false takeover stays possible. The old owner therefore watches for it. A client that has followed a standby
still answers its ICE checks and sends it no media, while one that is gone does neither. If half of the clients do that from just after a standby was lost, the owner refuses joins, resumes and the server API, and times nobody out.
A resume that reports silence takes its client out of that count, so the clients can return if the standby fails. Ordering those clients to rejoin was rejected: the ones at the minority's gateway would not hear it.

A first version counted the suspected owner among the nodes of the majority. The existing test of two failures in a row among four nodes, without store or gateways, then got no second takeover.

The three rules in the table delayed or prevented takeovers after real failures, and were undone: see [that entry](no-takeover-without-store.md). The old owner's part remains.

**Cost.** After a false takeover nobody can join that room, and the server API answers `unavailable` for it, until [the owner takes it back](false-takeover-lasts.md) or the partition ends.

**Still open.** The false takeover itself: `TestMinorityTakesNoRoomInAmbiguousPartition` and `TestMinorityTakesNoRoomWhenSeveralClientsHaveOutages`, both expected to fail. Rooms without media have [their own entry](removal-confirmed-beside-rival.md).

**Tests.** `TestAmbiguousPartitionSplitsNoCallAndConfirmsNoFalseRemoval` and `TestOwnerConfirmsNothingAfterMinorityHasTakenItsClients` in `internal/sfu/control`.
