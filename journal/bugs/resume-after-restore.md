# A removed member resumed after a restore

**Found by** an independent tester (a model).

**Symptom.** Its access token was refused, but its resume token got a confirmed `joined` and new chat.

**Cause.** Only new joins were checked against the generation.

**Fix.** In a restored generation, a resume is checked by the access token of its member. See [admission.md](../admission.md).

**After further faults.** A later generation does not know of the restore, so the nodes marked the backup's members in memory. A reviewer (a model) noted that a further loss of the store and a restart of the room's nodes lose those marks. The header now has the last such member, and travels with the room's copies.
Passing the restore's time on to the next generation was rejected: a process that has just started can create that generation, and knows no earlier one. A room that nobody has claimed since the restore has no mark, if a rollback then starts a generation.

**Tests.** `earlier_tokens_test.go` in `internal/sfu/control`.

An independent tester (a model) then lost the store between a room's claim and the write of that mark, in 5 of 15 restores. The claim itself now has the mark (`TestClaimOfARestoredRoomMarksItsMembers`).
