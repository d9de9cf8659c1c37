# A new owner did not complete a cancellation that had awaited a hung standby

**Found by** a reviewer (a model) of [an earlier fix](cancellation-without-leave-intent.md), with real processes. Commit 7f5a4ee has no such wait.

**Symptom.** A client cancels a repeated `join` and closes its connection while a standby hangs. The owner crashes within 3 s. The member stays listed until it times out.

**Cause.** A cancellation replicated `HasLeaveIntent`, which a new owner clears, but not `IsLeaving`, on which it completes a leave.

**Fix.** `commitCancellation` sets `IsLeaving`, as a leave does. With real processes the leave was announced 1.0 s after the crash, against 29.9 s before, in one run each.

**Cost.** No message changes. A client that goes on using a member after its own unconfirmed cancellation is not listed as a speaker, and leaves when its connection next ends, as after an unconfirmed leave.

**Not prevented.** By the code, the member still times out if no surviving node has learned of the cancellation, as when it reaches an owner that crashes before it has loaded the roster. Such a cancellation was not confirmed.

**Test.** `TestNewOwnerCompletesACancellationThatAwaitedAHungStandby`.
