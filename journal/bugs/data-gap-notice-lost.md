# A notice of lost data messages was itself lost

**Found by** an independent tester (a model).

**Symptom.** A node recovered a room without its history and was killed 40 ms later. No member got a `dataGap`. Reading the code also showed that an owner gave only one notice in its term, although a superseded owner can continue to deliver after it.

**Cause.** The loss was only a pending log entry, and a snapshot carries no entries. The second notice was suppressed by the first one's index.

**Fix.** The claim records the loss in each member's state, which the snapshot carries. An owner adds another gap entry for each higher unknown index that a client shows, unless one is pending. A notice for every unknown index was rejected, because each resume would repeat it.

**Cost.** Members may get several notices after one partition.

**Test.** In `internal/sfu/control`: `TestFirstSnapshotOfARecoveredRoomCarriesTheLoss`. [A later entry](invented-data-index.md) limits the notices for unknown indexes.
