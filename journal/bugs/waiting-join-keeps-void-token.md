# A join that waited for a generation kept its void token

**Found by** the first run of `test/blackbox`: two joins that were sent 1 and 2 s after a wipe of the store were admitted with tokens from before it.

**Cause.** An owner checks the token when it stages the join, against the latest *open* generation. During the wait that is still the earlier one, and the staged join commits in the next.

**Fix.** While the store fails or a generation waits, a new join first waits for a write, as a replacing join already did, and is then checked again. That adds one commit to the joins of an outage.
`TestJoinThatWaitsForAGenerationIsCheckedAgainstIt` covers both cases.

**Not covered:** a join that is staged before the node has seen any failure. Its write has an unknown outcome and cannot be withdrawn. It commits only if this owner's copy prevails, and was checked against that copy's revocations.
Removing the member after the commit was rejected: the others would see it join and leave, and its join may have committed before the loss.
