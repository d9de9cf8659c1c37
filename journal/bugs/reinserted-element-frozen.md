# An element that left the document briefly stayed frozen

**Found by** an independent tester (a model), with no fault. After a removal of 10 ms the element stayed paused, in Chromium and Firefox.

**Cause.** Browsers pause a removed media element. The SDK called `play()` only when the slot changed, which a short removal does not cause, nor any removal of a local preview.

**Fix.** Each attached element plays again at a `pause` event that follows a removal. `isConnected` alone misses an element that is inserted before that event, so the removal is recorded. Playing at every `pause` would override the application's own `pause()`. A live range recorded it at first, [wrongly](removal-pause-misdetected.md).

**Cost.** An event listener on each attached element.

**Test.** `test/browser/reinsertion.test.js`; it failed in both browsers before the fix.
