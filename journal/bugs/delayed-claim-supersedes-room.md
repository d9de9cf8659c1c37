# A delayed claim ended a call whose owner had survived a rollback

**Found by** the fault search: seed 71027005 with `--audience --extended --regions --requests`.

**Symptom.** A member's confirmed join was lost, and its call ended with `roster-lost`. Its owner had the room's state throughout.

**Cause.** Two nodes claimed a new room during an election of the store. One claim committed. The other was delayed, and committed after every disk had returned to a state without the room, before any process had noticed that. Its node only saw a timeout. Of two rooms with one name the later `CreationTime` prevailed, so the owner wrote nothing back, and gave way to an empty header. The room's revocations were lost with it.

**Fix.** `Header.Precedes` ranks a later room first only if it has been used, or has at least the earlier one's version. A room that follows a deletion always has, because the deletion raises the floor. The rule is symmetric, so the claim's node cannot report its header over the restored room.

| Rejected | Why |
|---|---|
| Treat the header as absent only in the report | A node that has a copy of the claim would replace the room again. |
| Distrust every header that was written before the loss was noticed | After an unwitnessed rollback, those can hold confirmed changes. |

**Not covered,** and only read: a standby's failed claim that is delayed likewise, if the disks return to exactly the header that it compares. Its higher epoch would prevail over the owner's later changes.

**Cost.** None.

**Test.** `TestDelayedClaimOnARolledBackStoreDoesNotSupersedeARoom`.
