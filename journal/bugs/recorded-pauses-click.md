# Recorded pauses clicked

**Found by** an independent tester (a model).

**Symptom.** With background noise, a Chromium member's file had 10 clicks in 4 s of a pause.

**Cause.** Opus sends one frame of noise every 420 ms, which a live decoder continues. The file had silent frames between them.

**Fix.** Such frames are not written. Filling the pause with empty packets would keep the noise, but leaves it to each player's concealment.

**Tests.** `TestComfortNoiseIsNotWrittenBetweenSilentFrames` in `internal/recording`.
