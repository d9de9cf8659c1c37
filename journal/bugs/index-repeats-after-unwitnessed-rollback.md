# A message index repeats after an unwitnessed rollback (open)

**Found by** the fault search, seed 760297. Every store disk is rolled back to before the room existed, and every node and gateway crashes before the store returns.

**Cause.** No process can tell the old disks from current ones, so the generation continues. The next join creates the room again, with epoch 1 and the same first index.

**What clients see.** The earlier member's resume is refused with `roster-lost`, although the new member has its member ID. The new member never saw the earlier messages.
No client receives one index twice. With both faults 2, 4 or 7 s later, the checker finds no violation.

**Why the checker fails.** It excuses repeated roster versions after such a rollback (`hasUnwitnessedRollback`), but not repeated indexes. It is unchanged.

**Option, not built.** Derive a room's first index from its creation time, as a later generation does from its ID. That changes the first index of every room.

**Test.** `open-convergence/index-repeats-after-unwitnessed-rollback.yaml`, an expected failure.
