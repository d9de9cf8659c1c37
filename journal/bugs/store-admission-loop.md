# A store member that could not join kept the others out

**Found by** independent testers (models), with a full disk, a firewall and a hung disk. One member was admitted 570 times a minute and an intact one never.
The leader gained 16 metric series a second. Beside a hung member, a restarted one started under its removed identity, or took 9 to 25 s.

**Cause.** The leader admitted the first waiting address, without a delay. An admission had no ID, so etcd took it from the first peer
that answered, whose view could be stale, and then asked every other peer for its version in turn.

**Fix.** The admission carries the member's and the cluster's ID, and the learner writes them into an empty log. etcd then starts as after
a crash, and asks nobody. A learner behind a firewall keeps its one identity and logs that it has not caught up. A member that cannot write is not admitted.
The leader admits the member whose last admission is oldest, with a delay that doubles from 250 ms to 16 s until it votes.
A backoff in the member alone was rejected, because a crash resets it. Checking etcd's choice after its start was rejected, because the stale peer answers first again.

**Cost.** A member that has failed repeatedly waits up to 16 s after its repair. The state that members exchange has new fields, which 7f5a4ee ignores.

**Tests.** `TestFullMemberDoesNotKeepAnIntactOneOut`, `TestLearnerStartsUnderItsAdmittedIdentity` and `TestAdmissionsOfAFailingMemberBackOffAndDelayNoOther`.
