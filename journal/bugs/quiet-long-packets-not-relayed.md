# Quiet sound in packets of 120 ms was not relayed

**Found by** an independent tester (a model).

**Symptom.** Sound below the level of speech, in Opus packets of 120 ms, reached no other partition or section. A recording would have taken it for proven silence.

**Cause.** A packet that followed the previous one by over 100 ms counted as comfort noise.

**Fix.** The limit is 170 ms.

**Tests.** `TestQuietSoundInLongPacketsIsRelayed` in `internal/media/forwarder`.
