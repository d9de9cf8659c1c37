# A join that was refused with `token-expired` had replaced a member

**Found by** an independent tester (a model), as a lead.

**Symptom.** The store was lost while the owner wrote a join that replaced a member. The owner repeated the transaction in the next generation. The member left as `replaced`, and the join was refused. The identity had no call, although its only request had been refused.

**Cause.** [The check at the commit](staged-join-outlives-store-loss.md) refused every join whose token the new generation voids.

**Fix.** A replacing join first probes the store with a write. That write has committed after the join's arrival, in a generation that accepts the token. So the join precedes the loss, and is admitted. The same holds for a join that has probed because of an earlier outage.

**Not covered.** After a restore of a backup, the join is still refused, as every resume with such a token is. A join without a probe may have been sent after the loss, and is refused too. It replaces nobody, but stays listed for 30 s. That probably explains the lead of a member who stayed listed 25 s after a wipe, of which no record is left.

**Cost.** None.

**Test.** `TestReplacingJoinThatIsBeingWrittenAtALossOfTheStoreIsNotRefused`.
