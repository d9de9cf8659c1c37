# On a lossy link the voice was ahead of the picture

**Found by** a tester (a model): in a speaker's first turn the voice was about 175 ms early, and the audio kept its delay after the camera was off.

**Cause.** The node asks for a playout delay of the video only. Chromium moves the audio towards it slowly, and only while the paired video arrives.

**Fix.** `slots` has the delay of each audio slot, and the SDK sets it as the receiver's `jitterBufferTarget`. A rise is sent at once, and a fall after 2 s.

One Chromium sender encoded the time in a tone and a grey level. The receiver had 100 ms RTT and 5% loss, and showed the picture after about 370 ms. Each column has two runs.

| Delay of the voice, ms | Before | After |
|---|---|---|
| First turn, first second | 146 to 184 | 145 to 279 |
| First turn, 1.5 to 4 s | 151 to 181 | 360 to 407 |
| Second turn | 214 to 277 | 377 to 413 |
| 25 s after the camera and the loss have ended | 273 to 315 | 149 to 178 |

**Cost.** While a camera plays on a lossy link, the voice has the picture's delay sooner. A change of the delay costs a `slots` message.

**Open.** Chromium plays a stream's first packet at once, so the first second of an audio slot's first use is still up to 230 ms early.
[An empty frame with an earlier timestamp](../browser-display.md#a-speakers-first-words) reduced that in a0b6490. It changes the audio of every client, and was not tried again.

**Tests.** `TestAudioDelaysFollowThePlayoutDelayWhileACameraPlays` and `test/web/audio.test.js`. `test/browser/lip-sync.test.js` is the expected failure.
