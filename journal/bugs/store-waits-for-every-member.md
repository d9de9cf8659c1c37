# The documents disagreed on when the store waits

**Found by** an independent tester (a model), in the list of promises. One page said that joins wait for a quorum, and another that they wait for every member.

**Cause.** Both are so. A running store needs a majority. Once a majority has stopped, two members of three cannot prove that they hold every write: one disk may be stale, and the other may have lagged.
Continuing without the third lost 109 acknowledged writes in 3 of 3 runs (store-recovery.md).

**Fix.** The behaviour stays, and the architecture page and the alert's entry state it. It costs availability while a member is absent.

**Since then,** the store [continues without a member that has been absent for a while](../absent-store-members.md).

**Test.** `TestDamagedMemberDoesNotFormQuorumWithLaggingMember`.
