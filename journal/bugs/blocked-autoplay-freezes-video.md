# Video stayed frozen after `startAudio` in Firefox

**Found by** a developer (a model), with the autoplay setting "Block Audio and Video" and no capture permission.

**Cause.** That setting also blocks muted elements, and `startAudio` played only the audio elements.

**Fix.** It also plays the elements of remote video tracks.

**Cost.** None known.

**Test.** `test/web/autoplay.test.js`; it failed before the fix.
