# A sharp stream that plays over 1 s behind its fallback is never shown

**Open.** It explains the waits for 360p in `call`, `codecs` and `meeting` that time out on a host that keeps stalling.

| Load on a call of two Chromium pages | Result |
|---|---|
| 24 to 40 busy loops on its three cores | 360p arrives within 5 s, and stays |
| Every process stopped for 45% of the time, in pauses of up to 400 ms | Only 90p is shown, until 25 to 30 s after the last pause |

**Cause.** Neither the sender nor the node holds the layer back: the page decodes 360p at the full rate throughout. Chromium's delay for the video slot grows to 1.8 s, while that of the fallback slot stays under 0.1 s. By reading, that is lip sync with an audio buffer that the pauses have filled.
`FrameSelector` holds a fallback frame for at most 1 s, so each sharp frame is older than the picture and is discarded.

A longer hold would show the sharp stream, and would keep that many decoded frames. It was not tried. The picture stays smooth meanwhile.

**Test.** "a sharp stream that plays 1.5 s behind its fallback is shown" in `test/web/frame-selector.test.js`, an expected failure.
