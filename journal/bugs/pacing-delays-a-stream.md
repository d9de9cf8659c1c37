# Pacing made a stream that the link could carry 12 s late

**Found by** an independent tester (a model), as the remainder of [an earlier regression](pacing-keeps-a-backlog.md).

**Cause.** The gateway sees only 128 KiB of a backlog, so it paced a stream as it would a file, at half of the link's rate for 20 s.

**Fix.** Each delivery has the owner's running total of the room's bytes. A backlog is a stream if it has arrived at under 1.25 times the measured rate, or if the link was carrying a stream just before.
A stream's further bytes are not paced, so the backlog shrinks at half of the spare rate.

Real processes ran with BBR, and Go SDK clients. TCP and a voice shared a link of 80 ms with a queue of 300 ms. Each cell has the longest delay and the lost audio, in seconds, over 1 to 6 runs. A stream lasted 50 s.

| Link and messages | 7f5a4ee | Before | After |
|---|---|---|---|
| 700 kbps, 600 kbps, 3 s at 300 kbps | 1.8; 1 | 11 to 13; 4 | 2.4; 2 to 4 |
| The same, 8 s at 300 kbps | 8; 3 | 14; 3 | 6 to 10; 5 to 6 |
| 600 kbps, 500 kbps in bursts of 256 KB | 3.3; 0 | 6 to 11; 3 | 4.8; 3 |
| 400 kbps, 300 kbps, an outage of 2 s | 3.4; 4 | 3 to 10; 5 to 11 | 3.1; 5 |
| 300 kbps, a file of 1 MB | 24; 8 to 9 | 32 to 36; 2 to 4 | 31 to 35; 3 to 5 |

**Failed.** Exempting all further bytes, with or without a limit of 256 KiB, fixed the streams without a classification. But a file then lost 9 to 12 s of audio.

**Cost.** One field in a delivery, which 7f5a4ee ignores. A file that follows a stream or another file within 16 s is unpaced while it is being sent.

**Still open.** A stream whose first seconds exceed the link looks like a file, and loses one or two periods. Streams lost more audio than at 7f5a4ee, for [causes that were found later](last-fragment-not-compressed.md).
`TestBulkDataLeavesBitrateForAudioThroughoutATransfer` still fails: a socket that drains at once says nothing of the link's rate, so the gateway must fill the link to measure it. A control on TCP's round trip might avoid that, and was not tried.

**Test.** `TestPacingDoesNotDelayAStreamThatTheLinkCarries`.
