# A step of the audio's timestamps made tiles go back in time

**Found by** an independent tester (a model), who read [the previous fix](sender-stall-misorders-streams.md).

**How it showed.** A Go sender without audio `CaptureTime` stalled for 250 ms, and its uplink queued for 170 ms a second later. Tiles went back by up to 434 ms, 4 to 9 times in about 10,500 frames.

**Cause.** After the stall the SDK steps its audio's RTP clock. With its report in a queue, that looked like [a step of the wall clock](sender-clock-discontinuities.md), whose correction moves every stream at its own next report.

**Fix.** One stream's arrival times cannot tell the two apart, but another stream can: if its reports agree without the latest correction, the wall clock has not stepped, and the correction is undone. A report that changes the correction no longer sets the sender's offset.
I first considered skipping the correction for the Go SDK alone. A browser's audio steps in the same way after a stalled capture.

**Cost.** The audio is dated wrongly until its next report that does not queue.

**Tests.** `TestQueuedStepOfOneStreamsTimestampsMovesNoOtherStream`. The tester's two scripts had no rewind in 11,194 and 11,602 frames, in one run each.
