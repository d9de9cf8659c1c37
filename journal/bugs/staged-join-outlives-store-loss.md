# A join that was being written at a loss of the store was confirmed with a void token

**Found by** a review (a model).

**Symptom.** The owner repeated the transaction in the next generation, and answered `joined`.

**Cause.** The generation was checked only when the join was staged.

**Fix.** It is checked again at the commit. The entry then needs a later token, or times out. A node that has just been paused first probes the store. A first fix removed the member, and broke another promise. See [admission.md](../admission.md).

**Tests.** `TestJoinThatIsStagedBeforeALossIsCheckedAtItsCommit`.
