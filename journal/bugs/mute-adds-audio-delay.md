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

**Still open on a saturated CPU.** A developer (a model) saw 262 and 355 ms in 2 of 16 runs, and no rise in 4 runs without the mute. The delay rises for about 10 s, unlike the immediate one above.
In six runs with a log in the node, the talker's timestamps fell behind by 75 to 87 ms at the unmute. One of those reached 200 ms, which that step alone does not explain.
The slow rise resembles the listener's lip sync, but that was not confirmed, and no fix was tried.

**No test of that.** Beside three busy loops on two cores, 1 of 8 mutes was followed by a rise, from 61 to 315 ms over 12 s. A test would need minutes of saturated cores to fail reliably.
