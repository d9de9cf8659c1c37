# The record of an audio call had half of the true loss

**Found by** an independent tester (a model). It showed on a path of 20 ms, and not on one of 300 ms.

**Cause.** An audio resend has the original's bytes, and so its transport sequence number. On a short path a NACK and the resend precede the feedback, which then reports the packet as received.

**Fix.** A packet that has arrived at least 80% as late as its first resend could counts as lost. Counting each NACK would have taken reordering for loss. Only the meter changes, not the estimator.

**Test.** `TestAudioLossCountsAPacketWhoseResendPrecedesTheFeedback` in internal/media/forwarder/quality_test.go.
