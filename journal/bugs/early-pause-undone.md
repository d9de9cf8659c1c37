# An early `pause()` was undone, and an element in a shadow root stayed paused

**Found by** an independent reviewer (a model), in [the fix for early removals](element-removed-before-first-frame.md). Commit 7f5a4ee keeps these pauses, and resumes no removed element.

**How it showed.** An element was attached to a live track, inserted one task later and paused at once, or at its first frame in a shadow root. It played on in 22 of 24 trials.
In Firefox, an element that entered a shadow root and left it one microtask later stayed paused after its reinsertion, in 6 of 6.

**Cause.** This fix's three predecessors inferred a pause's cause from what they had seen of the element's connection. No observer covers a shadow root that the element has only just entered.
So "inserted, then `pause()`" and "inserted, removed, inserted again" look alike at the `pause` event, and each inference is wrong for one of them.

**Fix.** The SDK wraps the attached element's `play` and `pause` methods, so it knows which pauses the application requested, and never undoes those.
It undoes any other, unless the element is known to have stayed connected. An unknown history now counts as a removal.

**Rejected, by reasoning.** The wrappers alone, without the observer, would undo the user's pause from the browser's controls, which calls no method. Earlier observation only narrows the window.

**Results.** Of 1,000 random sequences of insertions, removals, `pause()` and `play()` in Chromium and Firefox, 209 ended in the wrong state before the fix, and none after it.
A `pause()` of an element outside the document now holds too.

**Cost.** The two wrappers stay on the element after `detach`, where they only forward the call.
A pause that bypasses them, from the browser's controls or through the prototype, is undone while the element is disconnected, or in a new shadow root until its next `timeupdate`.

**Test.** `test/web/application-pause.test.js`; 12 of its 28 cases failed before the fix.
