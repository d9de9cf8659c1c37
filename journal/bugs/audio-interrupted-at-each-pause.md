# `AudioInterrupted` followed each pause of a Go speaker

**Found by** an independent tester (a model).

**Symptom.** 8 pauses gave 8 interruptions of about 270 ms, without a fault.

**Cause.** When a sender just stops, the watermark stands until its node has heard it again, and the SDK took that step for a failure.

**Fix.** A step that ends a spell of speech, between two consecutive beacons of one node, may be 250 ms longer.

**Tests.** `TestEndOfSpeechIsNoInterruption` in `internal/sdk`.
