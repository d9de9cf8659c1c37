# The store beside an absent member

**Problem (K26).** With member C down, any restart of B stopped the store until C was back. A may have lagged while B and C committed, and B does not trust its disk.

| Option | Verdict |
|---|---|
| Continue from A and B, and let the nodes and gateways verify the result | Not built. The store has forked before they answer. If one is missing or has seen more, C's writes are superseded for good, where waiting would have kept them. |
| The members ask the nodes and gateways first | Not built. "Every" cannot be established: gateways are not registered, and a node's registration can be among the missing writes. It would also help none of the six `store-waits-*` scenarios of the search, since nodes crash in each. |
| Trust B's [stop record](orderly-stops.md) | Not built. It covers no crash, and one volume snapshot would then lose writes. For a rollback the record only decides who is awaited. |
| Any two members whose processes have kept running may recover | Unsafe beside the next row: B and C recover without A; then B returns with an old disk, and A recovers with it. |
| **Remove an absent voter. Of the two that remain, one that has kept running may recover with the other.** | Chosen. It trusts no disk and no clock. |

**Why it is safe.** Of two voters, each is in every quorum. So A has every write, and its running process proves that its disk was not replaced.

- A must have *applied* the removal, and its log must promote no third voter. An uncommitted removal proves nothing.
- Two recoveries must not both succeed. A needs B to be present, and reads its disk. Serving a disk ends a member's own proof, so whoever reads first excludes the other, and also a recovery by all three.
- The timeouts decide only when the removal is proposed. Raft makes it safe at any time.

**Five members were a mistake.** The first version also removed two of five, so that three voters remained and one could restart. Two of those are a quorum, and acknowledged writes from two disks.
[A tester lost a removal that way](bugs/five-members-acknowledge-from-two-disks.md). Removing only one gains nothing, and a restart beside it would again leave three voters. So only a store of three removes a voter.

**When to remove.** A refused connection means that the identity has ended anyway, so that takes 1 s. A silent member may be cut off. If it is removed, it must copy the database before it votes again,
and cannot replace a member that fails meanwhile. A minute keeps ordinary partitions and pauses out of that.
Both other voters must report the absence. The first version asked only the leader, and [one failed link then cost a member its vote](bugs/one-failed-link-removes-a-vote.md).

**Checks.** `TestStoreSurvivesRandomAbsences` kills, pauses and restarts real members under four writers, with one stale or empty disk in a round. With the final rule, 40 rounds with three members and 20 with five lose nothing, and neither do 12 seeds of `TestStoreRecoverySearch`. It had also passed 56 rounds with the mistake above, since it empties only one disk. Beside a member that is paused or cut off for a minute, a restart takes 5 s, and that member votes 1 to 4 s after its return.
The model (`TestStoreBesideAnAbsentMember`, four mutants; 1.8 million states with three recoveries, and two in CI) has lagging members, an empty disk and rival recoveries, but commits a change of the voters atomically. The simulator's store still waits as before.

**Cost.** The second failure above.

**What remains.** The store still waits if B fails within that second or minute, or if A and B both end. Then no process can prove anything, as after a power loss. The six scenarios of the search are all of those kinds.
