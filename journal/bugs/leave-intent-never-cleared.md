# The intent of a withdrawn timeout blocked a later resume

**Found by** an independent tester (a model), with real processes, as a regression of [an earlier fix](timeout-staged-during-store-outage.md). Members resumed after their timeout had fallen into a store outage.
At the next takeover without the store, exactly those members could not resume.

**Cause.** Only a new owner's claim cleared `HasLeaveIntent`. It stayed set after a withdrawn timeout, and by the code after a replacing join that was abandoned.

**Fix.** Each second the owner clears the intent of a member that is not overdue, and whose leave is neither staged nor waiting for the standbys. A later leave replicates the intent again.

**Cost.** A replacing join that is waiting for its gateway at that moment takes one more round trip between nodes.

**Test.** `TestWithdrawnTimeoutDoesNotBlockAResumeAtANewOwnerWithoutStore`.
