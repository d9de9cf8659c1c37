# An end was confirmed beside a standby whose gateway had been reset earlier

**Found by** a developer (a model) from the code of [the fix that caused it](earlier-gateway-exit-counts-as-partition.md), and reproduced in virtual time.

**Symptom.** A firewall reset a gateway's connections to every node but the standby, and cut off both 6 s later. An end at that instant was confirmed, while the standby continued the call of two members at that gateway.
The earlier test and 384 variants of it missed this, because they refused the connections without delivering a reset to the owner.

**Cause.** The owner took the reset for an exit, and ignored an exit that preceded the standby's loss by over 4.5 s.

| Option | Result |
|---|---|
| Count every remembered exit again | Correct, but an end answers 503 after an ordinary gateway exit and a later crash |
| Ignore the exit only if the lost node had lost that gateway too | Chosen |

**Fix.** Each heartbeat reply has a digest of the addresses of the node's connected gateways. An earlier exit is ignored, for a lost standby or majority, only if their last digests equal the owner's.

**Cost.** One field. A node of 7f5a4ee omits it, so any remembered exit counts beside it. It also counts if the digests differ for another reason, such as a gateway that starts within 4.5 s of the loss.

**Open.** A node deletes a broken gateway link after 10 minutes, and then has no exit to count. Counting every difference of digests was not tried: each start of a gateway beside a crash would cause 503.
`TestEndIsUnavailableBesideARivalWhoseGatewaySeemedToExitLongAgo` is an expected failure. The same 4.5 s rule for a lost previous owner is unchanged, and was not tested with a reset.

**Tests.** The two tests in `earlier_loss_test.go` whose names end with `SeemedToExitEarlier`; both failed before.

**Later.** [A list has replaced the digest](gateway-digest-blocks-ends.md), which fixes the open cases.
