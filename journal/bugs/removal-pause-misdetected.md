# `pause()` after a move was undone, and a reinserted shadow host stayed paused

**Found by** an independent tester (a model), in [the fix for reinserted elements](reinserted-element-frozen.md): 6 of 6 attempts for the first, and 3 of 6 in Chromium for the second.

**Cause.** A live range detected removals. It also moves at a synchronous move, which causes no pause, and does not move when a shadow host is removed.

**Fix.** A mutation observer on the element's root and on those of its shadow hosts records whether the playing element is disconnected. It runs after a synchronous move is complete, and before the browser's pause.

**Cost.** One short callback per attached element for each batch of child list mutations in its document. A `pause()` of an element outside the document was still undone, until [a later fix](early-pause-undone.md).

**Test.** `test/browser/reinsertion.test.js`; it failed in both browsers before the fix.
