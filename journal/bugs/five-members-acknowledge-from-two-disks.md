# A store of five lost a confirmed removal although most disks were kept

**Found by** an independent tester (a model). It was a regression of [the removal of absent voters](../absent-store-members.md), and was never released.

**How it showed.** Five members were stopped 3 s apart. After the third, a `remove` answered 200. The store then started from the first three disks, and the revoked token joined.

**Cause.** Two members had lost their votes, so two of the other three committed alone. The recovery also counted the removed members' logs as proof that it was complete.

**Fix.** Only a store of three removes an absent voter. A recovery counts only the logs of voters.

**What remains,** as in every release: five members have only three voters while two of them copy the database after a start, or cannot write. A write then needs two disks. Its loss now starts a generation.

**Tests.** `TestTwoOfFiveMembersAcknowledgeNoWrite` and `TestLogsOfRemovedVotersDoNotCompleteARecovery`.
