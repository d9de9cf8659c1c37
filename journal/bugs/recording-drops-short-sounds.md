# A recording dropped real sounds of under 55 ms

**Found by** an independent tester (a model), from reading the code.

**Symptom.** One or two packets after 300 ms without any were not written, and the proofs' tolerance of 50 ms hid the gap. Only a sender that omits its silence without DTX, such as a Go application with a click, sends that.

**Cause.** The filter for comfort noise went by length alone. A node does not forward audio levels.

**Fix.** The encoder must confirm the pause: no packet has SILK's voice activity flag, or the last one is a DTX packet. A CELT frame has no flag, and counts as sound.

**Tests.** `TestShortSoundIsStoredUnlessItsEncoderMarksAPause` in `internal/recording`.
