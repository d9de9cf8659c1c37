# A new owner confirmed the resume of a cancelled member

**Found by** an independent tester (a model), by reading the code. A developer reproduced it in virtual time. An independent tester (a model) later showed it on real processes, in 5 of 5 runs before the fix and 0 of 4 after.

**Symptom.** A client that has had `joined` leaves with its `token` and `requestId` on a new connection. The other members see the leave. The owner crashes before its standbys have it, and the store is down. The new owner answers that member's resume with `joined`.

**Cause.** [The leave intent](leave-announced-before-replication.md) was omitted for cancellations, on the assumption that their client has no resume token. That holds for both SDKs, but the protocol does not require it.

**Fix.** `commitCancellation` replicates the intent first if the join has a committed member. The new owner's claim loads the stored roster, so rosters did not diverge before either.

**Cost.** Such a cancellation takes one more round trip between nodes, and waits for the grant of a silent standby, as a leave does. A crash of the owner in that time [lost the cancellation](cancellation-lost-while-awaiting-standby.md).

**Test.** `TestNewOwnerWithoutStoreConfirmsNoResumeAfterAnAnnouncedCancellation`.
