# Speech that an application sent late was misdated, and proven silent

**Found by** an independent tester (a model), for 6 of 6 Go senders that sent each packet 400 ms after its `CaptureTime`, as a bridge does. The first 2.5 s were stored 400 ms late, and the next 400 ms discarded without a gap. Ordinary losses went unlisted too.

**Causes.** The SDK sent its first report after 2.5 s, and until then the node dates by arrival. The node's proof of silence assumed at most 200 ms from capture to sending, so it covered speech that was still to come.

**Fix.** A proof lags by the source's measured delay. An audio stream whose latency exceeds 50 ms sends its first report at once. The recorder applies that correction to the start of a stream, which it still holds.

**Not covered.** Video keeps its first report after 0.5 s, since an idle screen that is repeated in a new session must be dated by its arrival. The delay is unknown before a source's first frame, so the beginning of a spell that is both late and lost can still be proven silent. If the first report is lost, the overlap is discarded, and listed.

**Tests.** `TestSpeechThatIsSentLateIsNotProvenQuiet`, `TestLateStreamSendsItsFirstReportAtOnce`, `TestStartOfAStreamTakesItsCorrectedClock`.
