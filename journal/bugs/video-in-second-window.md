# Video in a second window stopped when the first was hidden

**Found by** an independent tester (a model), with a pop-up and with Document Picture-in-Picture.

**Cause.** The subscription used the visibility and the observers of the window that holds the Room. A hidden window runs no observers.

**Fix.** Each element is observed from its own window. No event reports a move between windows, so the SDK compares each element's document once a second.

**Cost.** One timer a second, and a pause of up to about 2 s after a move.

**Test.** "play in a second window while the first is hidden" in `test/browser/tiles.test.js`.
