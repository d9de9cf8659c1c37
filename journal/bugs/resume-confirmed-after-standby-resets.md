# After resets between nodes, the old owner confirmed the join of a member who had left

**Found by** an independent tester (a model), who reset one node's connections to the other nodes for 0.5 s. 52 of 216 joins that were repeated after an acknowledged leave got `joined`, with an outdated roster.

**Cause.** The owner awaited only its live standbys, and required a write only if it had lost a gateway too. A standby had taken over, and one gateway did not know that yet.

**Fix.** For 4.5 s after a failed standby's last reply, a resume or repeated join waits for a write, which fails after a claim.

**Cost.** One write for those requests. If the store hangs, they wait about 0.4 s, until the node has seen a transaction fail.

**Still open.** If the old owner has lost the store too, it confirms after that wait, until the gateway learns of the takeover. An unbounded wait was rejected without building it: resumes must continue while a standby and the store are both down.
`TestOwnerThatLostItsStandbysAndTheStoreConfirmsNoResumeAfterTheirClaim` is the expected failure.

**Test.** `TestOwnerThatLostItsStandbysConfirmsNoResumeAfterTheirClaim` in `internal/sfu/control` fails without the fix from 220 ms after the takeover. Its first versions used shorter delays, and passed without it.
The tester's script accepted 0 of 1,296 joins with the fix, and 52 of 864 in concurrent runs without it.
