# Push-to-talk lost whole presses in the JavaScript SDK

**Found by** an independent tester (a model). It was a regression of [the pacing of updates](update-rate.md).

**How it showed.** With the microphone on for 600 ms and off for 400 ms, 3 of 20 presses were never heard, and 4 more lost over 550 ms.

**Cause.** After a burst of 6, the SDK sends one update every 800 ms, and the node discards a source until it is announced. An update that turned the microphone off took the token that the next one needed.

**Fix.** An update that turns no source on is sent only if a token remains after it. So either the node still has the source on, or the next update is sent at once. The device still stops at once.
One budget for all requests was rejected, by reasoning: a data backlog would then delay an unmute.

**Result.** Every press was heard within 50 ms, in three patterns of 20 presses in Chromium and one in Firefox.
The Go SDK sends 4 updates a second after a burst of 10, as at commit 7f5a4ee, so by reading it keeps up with two presses a second.

**Cost.** Beyond the burst, the roster shows a source as off up to 1.6 s late, and not 0.8 s. While presses come faster than one in 1.6 s, it misses some of the pauses.

**Limit.** One token is reserved. Beyond the burst, a second source that is turned on within 800 ms of the first still waits for the rest of that time.

**Test.** The last cases of `test/web/local-sources.test.js`; they failed before the fix.
