# A short mute added its length to the audio delay

**Found by** an independent tester (a model): after a mute of 0.9 s, the listener's jitter buffer held 930 ms for 18 s.

**Cause.** The SDK muted with `replaceTrack(null)`. Browsers count RTP timestamps in sent samples, so the listener measured the gap as jitter.

| Option | Buffer after the mute, Chromium talker | Firefox talker |
|---|---|---|
| `replaceTrack(null)` | 930 ms | not measured |
| The same, and restart the encoding (a0b6490) | 70 ms | 947 ms |
| Leave the stopped track on the sender, and restart the encoding with the next one (chosen) | 99 ms | 38 ms |

Disabling the track instead was rejected, because the microphone would stay open. Correcting timestamps in the node was not built: the sender's reports would contradict them until the next one.

**Cost.** A muted Firefox sends about 10 packets of silence a second, with 2 or 3 bytes of payload each.

**Test.** `test/web/senders.test.js` checks the calls. The figures above come from real browsers.
