# Sound was recorded 4 s early after its track had stalled

**Found by** an independent tester (a model).

**Symptom.** After a Web Audio track was suspended for 4 s, its sound was dated as if there had been no pause.

**Cause.** A browser's timestamps count samples, and only its next sender report, up to 5 s later, corrected the clock.

**Fix.** The node compares the timestamps with the sender's own send times, and moves the clock by a step of over 150 ms. A delay in the network does not change the send times. The 32 beeps of the tester's script are now within 44 ms.

**Tests.** `TestSoundAfterAStallOfTheCaptureKeepsItsTrueTime` in `internal/media/forwarder`.
