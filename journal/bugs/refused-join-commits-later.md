# A join that had been refused was committed afterwards

**Found by** an independent tester (a model). The second attempt got `room-locked`, the host unlocked, and the first attempt then arrived from a gateway that had been cut off. Its member stayed until its timeout.

**Cause.** A refusal stored nothing, so each attempt was decided afresh.

**Fix.** The refusal of a later attempt stores its number for 10 minutes, in the write that it made anyway. Earlier attempts then get `stale-attempt`. A cancellation would also have stopped later ones, and changed their answer to `left`.

**What remains.** Nothing is stored for an expired token whose room does not exist, nor beyond 64 such refusals of an identity or 1,024 of a room in 10 minutes. The answer is the refusal all the same, since `unavailable` would keep the clients of a locked room retrying.

**Tests.** `refused_join_test.go` in `internal/sfu/moderation`.
