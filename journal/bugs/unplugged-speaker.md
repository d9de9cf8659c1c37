# An unplugged speaker silenced the call without a notice

**Found by** an independent tester (a model), who removed a PulseAudio sink that was chosen in the Speaker menu. 7f5a4ee has the bug too.

**How it showed.** Firefox was silent at once. In Chromium, PulseAudio moved the stream, and the next media session was silent.
`canPlayAudio` stayed true, and the menu selected the remaining speaker, so choosing that speaker fired no `change`.

**Cause.** The audio elements kept the absent `sinkId`, and nothing compared it with the device list. The menu showed the saved choice, or else its first option.

**Fix.** It follows the microphone, which is reported as off and opens the default device when it is turned on again.

- The SDK checks the device on `devicechange` and in each new session. While it is absent, `canPlayAudio` is false, and `startAudio()` selects the default device.
- The page shows a notice, its "Turn on sound" button, and the menu entry "Disconnected". The menu follows `audioOutputDeviceId`.

An automatic change was rejected: it is a feature, and would move a private call to a loudspeaker.
The first attempt only called `setSinkId`, which Chromium rejects with `AbortError` if the stream was attached without its device. The streams are now detached for the change.

**Test.** `test/web/audio.test.js` and `test/web/meeting-devices.test.js`. In Firefox and Chromium with PulseAudio, the button and the menu each restored an RMS level of over 2,500, from 0.
Connecting the headset again restored sound on it in Firefox. In Chromium the headset stayed silent in 2 of 2 runs, although it was the `sinkId`;
the run that measured longer found the sound on the remaining speaker. The likely cause, not verified, is that Chromium reuses the stream that PulseAudio moved.

**Cost.** One new read-only property. Where the sound server moves the stream and the browser reports the removal, the notice shows although audio is still audible.
Chromium fired no `devicechange` for a PulseAudio sink until devices were enumerated, so there the notice comes with the next session, when the silence starts.
A browser that lists no output device gives no notice, because it does the same without the microphone permission.
