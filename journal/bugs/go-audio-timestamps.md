# Browsers discarded a third of the Go SDK's audio

**Found by** an independent tester (a model). On loopback Chromium concealed 38% of a tone sent with `SendAudio`, and 34% of the echobot's echo.

**Cause.** A frame without `CaptureTime` got the time of the call. Any jitter made its RTP timestamp overlap the previous frame, which the receiver then discards, or leave a gap, which it conceals.

**Fix.** `audioClock` places each frame 20 ms after the previous one, unless the call is over 120 ms late, which counts as a pause. A pure frame counter was rejected: it hides mutes and DTX, which receivers then measure as delay. An explicit `CaptureTime` is corrected only by under 10 ms, so that an intended gap of one frame stays. Both cases measure 0.0% concealed.

**Cost.** A pause under 120 ms shifts the audio against the video by its length, unless the application sets `CaptureTime`.

**Test.** `TestAudioCaptureTimesAreContinuous`.
