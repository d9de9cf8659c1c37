# A new owner held the keyframe that it had requested

**Found by** an independent tester (a model), who killed the owner of senders with 5% loss and 200 ms between capture and sending. It is a regression of [an earlier fix](first-keyframe-rewinds-after-takeover.md).

**Cause.** The hold compared a keyframe's capture time with the send time of the switch. With that delay, the requested keyframe was captured before the switch. It waited for upper layers that the new owner had turned off.

**Fix.** At each sender report, the owner samples the time from a picture's capture until its first packet left the sender, and keeps each track's minimum. The replica's timestamps are earlier by that delay, so they name the newest picture that could have been sent.
Passing every keyframe that arrives a round trip after a request was rejected on paper, since an overtaken one can arrive then too.

**Results.** In the tester's case, 15 of 30 tiles needed a second request before and none after. The mean gap went from 346 to 137 ms. Extended seeds 1 to 300 had the same three roster failures before and after.

**Cost.** None was found. The replica's format is unchanged.

**Limit.** The minimum rises by 5 ms a report, and a change of it causes no replica. A takeover soon after the delay rose can still hold the requested keyframe, and one soon after it fell can miss an overtaken keyframe.

**Tests.** `TestRequestedKeyframeWithCaptureDelayWaitsForNoPausedLayer` failed before. `TestOvertakenKeyframeWithCaptureDelayDoesNotRewind` checks that the hold still works.
