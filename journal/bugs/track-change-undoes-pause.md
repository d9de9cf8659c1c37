# A change of the receive slot undid the application's `pause()`

**Found by** an independent tester (a model). 7f5a4ee has the bug too.

**How it showed.** A paused element left the viewport or the document for 500 ms, and played again, in both browsers.

**Cause.** Each change of the browser's track gave every element a new source and called `play()`.

**Fix.** A paused element keeps its stream, from which the track is removed, since its slot can pass to another member.
It gets the current stream at `play()`, at a `play` event from the browser's controls, or at `attach`. `startAudio()` leaves it paused.

**Failed attempts.** Assigning the new source and calling `pause()` again left Chromium blank, and Firefox played anyway (3 of 3 each).
Replacing a snapshot within a paused element's stream restarted Firefox, and changed Chromium's picture.

**Test.** `test/web/paused-track-change.test.js`; 4 of its 5 cases failed before the fix. Seven sequences of pauses, scrolling and removals pass in Chromium and Firefox on a real cluster.

**Cost.** In Chromium, the paused element reports a `videoWidth` of 0 after the change, and one that was paused while out of view is blank until it plays.
If an element is paused on a snapshot, the track's other elements reload when the slot returns. A pause from the browser's controls still ends at a slot change.
