# A newcomer to a rolled-back room got a lost member's ID

**Found by** the author of the loss floor (a model), by reading. After a rollback of the store with no copy left, a newcomer got the member ID and version of a lost join. A webhook receiver that drops repeats would miss the newcomer.

**Cause.** Only the scan for orphans continued a stored room above the loss floor, and only an occupied one.

**Fix.** Every claim of a stored room from before a loss does, unless a resuming member causes it. Such a member shows which version the room had reached.

**What remains.** An owner that was cut off before the lost changes still runs the room and continues its own numbers. `version-repeats-after-rollback.yaml` shows that as an expected failure.

**Cost.** A room that was restored whole skips versions once too, if a newcomer is first to use it while no node holds it.

**Test.** `TestNewcomerToRolledBackRoomRepeatsNoMemberID`.
