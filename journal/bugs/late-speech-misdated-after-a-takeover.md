# Late speech was misdated after each takeover, and then lost outside its gap

**Found by** an independent tester (a model), with Go senders that send 400 ms after the capture, and four drains. About 1,000 of 2,950 packets were 400 ms late, and 18 to 43 were in no file and no gap.

**Cause.** A new owner dates a microphone by its arrival until the next sender report, up to 7.5 s later. The correction then set the SDK's timestamps back, so the recorder interleaved old and new packets, and listed the discarded old ones at their wrong times.

**Fix.** A stream that is over 50 ms late reports every 200 ms. The recorder reorders packets only if their sequence numbers agree, and applies a correction to all of one node's packets that it still holds. The tester's three variants then had no misdated and no unlisted packet.
Replicating the report would not help, since a new owner bounds the sender's offset by arrivals. A single report at the takeover can be lost.

**Cost.** Five small RTCP packets a second for such a stream.

**Not covered.** A late sender's video is still dated by its arrival for up to 1.5 s at its start and after a takeover.

**Tests.** `TestLateStreamReportsSeveralTimesASecond` in `internal/sdk/uplink`, and `TestLateSpeechTakesTheCorrectedClockOfANewOwner` in `internal/recording`.
