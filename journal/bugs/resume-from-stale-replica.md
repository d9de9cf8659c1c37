# A member who had left got `joined` just after a takeover

**Found by** an independent tester (a model), once, during a drain.

**Cause.** Until its claim commits, a new owner serves resumes from its replica, which can lack the previous owner's last commit. The member was sent away again a moment later.

**Fix.** A new connection waits for the claim, for 200 to 400 ms after the takeover, unless the store is known to be down. A connection that the gateway only attaches again does not wait: the previous owner would have closed it.
Waiting without a limit was rejected, since members must resume while the store is down.

**Cost.** That wait, for a client whose gateway fails together with the owner while the store is slow. If the claim takes longer, the replica still answers.

**Test.** `TestNewOwnerConfirmsNoResumeOfMemberThatItsReplicaStillLists` in `internal/sfu/control`.
