# After one stall, a Go sender's audio stayed ahead of its video

**Found by** an independent tester (a model), in the [fix of the timestamps](go-audio-timestamps.md). A program blocked for 2 s and then sent its queued frames. Its audio's `CaptureTime` was 1,980 ms ahead for the rest of the call.

**Cause.** The first late frame counted as the end of a pause, and the backlog then moved the clock into the future. Nothing bounded that lead.

**Fix.** A lead of over 60 ms that lasts for 1 s is removed from the capture times and added to the stream's RTP offset. The timestamps stay continuous, and a sender report carries the new mapping.
Rejected on paper: dropping the backlog loses audio, restarting the timestamps makes receivers discard frames, and a bound without the timeout breaks programs that send in batches.

**Cost.** Lip sync is wrong for about 1 s after the stall, and until the node's next sender report.

**Tests.** `TestAudioLeadIsRemovedOnlyAfterABacklog` and `TestAdvanceAudioClockKeepsTimestampsContinuous`.
