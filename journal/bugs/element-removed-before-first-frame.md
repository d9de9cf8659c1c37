# An element that was removed before its first frame stayed paused

**Found by** an independent tester (a model). Commit 7f5a4ee has it too.

**How it showed.** An element was attached to a live track, removed within 50 ms and inserted again. It stayed paused in 26 of 30 trials in Chromium, and in Firefox after an immediate removal.
Under Firefox's strictest autoplay policies, a second element of a playing track also stayed paused while `canPlayAudio` was true.
A remote tile that was reinserted between the SDK's `play()` and its first frame stayed paused too, which was a regression of [an earlier fix](removal-pause-misdetected.md).

**Cause.** `attach` relied on `autoplay`. A removal cancels it without a `pause` event, and a refusal raises no error. The observer of removals started only at the first frame.

**Fix.** `attach` calls `play()` if the track has media. Removals are observed from then on, and not from the first frame.
With an observer that started at the `play` event, Firefox still stayed paused in 10 of 18 trials that removed the element one microtask after `attach`.

**Results.** No element stays paused in the tester's 60 trials, in 108 with shorter delays, or in 48 that aim at the regression. The blocked element turns `canPlayAudio` false.

**Cost.** It caused [a regression](early-pause-undone.md).

**Test.** `test/web/early-removal.test.js`; it failed before the fix.
