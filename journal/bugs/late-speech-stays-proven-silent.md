# A recording lacked speech before a pause, and listed no gap

**Found by** an independent tester (a model), who read [the fix for a pause's edges](recording-loses-packet-beside-pause.md).

**How it showed.** A Go speaker's speech ended in an outage of 200 to 400 ms. The file lacked up to 340 ms, without a gap, in 7 of 18 cases.

**Cause.** The node had already reported that time as silent when the sender repaired the speech, too late for the recorder. Only packets that never arrived revoked a proof, and only before the first repaired one.

**Fix.** Whatever turns out to have been sent before the latest proven time revokes the proofs of its own time, whether it arrives or not.

**Cost.** A late frame that still reaches the file can leave a false gap, if the file dates it over 10 ms from where the node does.

**Test.** `TestLateSpeechRevokesItsPartOfAReportedPause`. The tester's script lists every missing packet in all 18 cases.

## What the next tester found

- **A second outage in the pause** was taken as the explanation of the missing packets. Their duration after the previous frame is now revoked too. Revoking the whole pause, as without an outage, would turn a long silence into a gap. The cost is a false gap of that duration if the packets were really from the outage. Test: `TestLostEndOfSpeechIsNotProvenQuietAfterALaterOutage`.
- **A mute or leave in the pause** hides the loss, since only a later packet reveals it. That stays open, with a marked test. The node would have to compare the packet count of the sender's reports before each proof, which was not tried.
- **A regression:** repaired packets left false gaps, 11 in three runs with 10% loss. Nine were under 7 ms. A remainder that is shorter than any packet no longer counts. Test: `TestRevocationForAPacketThatTheFileHasIsNoGap`.
- **An utterance that is wholly lost,** with a second outage before the next packet, also stays unlisted. Revoking the whole pause would fix it, but would break the limit on a gap's length after every outage that follows a long silence. It has a marked test.
