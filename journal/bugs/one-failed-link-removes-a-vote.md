# One failed link cost a store member its vote

**Found by** an independent tester (a model). It was a regression of [the removal of absent members](../absent-store-members.md).

**How it showed.** Packets between the leader A and the follower C were dropped, and B reached both. After 68 s, A crashed and started again. Joins got no answer until the link was repaired. Before the regression the crash cost 1.1 s.

**Causes and fixes.**

1. A removed C on its own polls, although C still formed a quorum with B. Each member now publishes `AbsentAddresses`, and the leader removes only a voter that both others list. This alone passes the tester's case.
2. The same state arises if C is rightly removed, and then returns only to B. All three wait, and the plan named A, which cannot read C's disk. A waiting member now publishes `HasUnreachablePeer`. If the plan's leader still does so after 2 s, a member that reaches all others leads. The choice of the leader has no part in safety: the plan's sources are the same, and the second poll in `recoverStore` excludes a rival.
3. A run of that second case still failed, because C had not learnt of its removal, and B waited for it to stop. The survivor now ignores such a member, as it would if the reply were lost. The next run took 20.6 s, since A's promotion awaited C's. That delay now ignores it too.

| Case, with the link A-C down | Before | After |
|---|---|---|
| A crashes and restarts | over 60 s | 1.0 s |
| A crashes and stays down | not run | 1.0 s |
| C was removed first; A restarts | over 60 s | 1.2 s |
| C was removed first; B restarts | 4.7 s | 4.9 s |
| B restarts | over 60 s | over 60 s |

**What remains.** The last row, as in the release: A and C keep running, cannot reach each other, and cannot admit B. These are two failures in a store of three. Fixes 2 and 3 without the first might continue there, but A's permanent failure would then stop the store.

**Safety.** `TestStoreSurvivesRandomAbsences` lost no write in 36 rounds with three members and 12 with five. It cuts no links.

**Tests.** `TestMemberThatOnlyTheLeaderCannotReachKeepsItsVote`, `TestMemberThatReachesAllOthersLeadsTheRecovery` and `TestSurvivorRecoversBesideARemovedMemberThatStillRuns`, one for each cause. The first version of the first passed without the fix: a refused poll starts an election, and the old leader was the one removed. It now compares all three identities.

`TestMemberThatExitsAfterItsPromotionDoesNotRepeatTheRecovery` counted a log line whose text the regression's commit had changed, so it counted nothing. It has the new text.
