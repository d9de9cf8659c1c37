# A Firefox tile stayed frozen after `startAudio()`

**Found by** an independent tester (a model), with the setting "Block Audio and Video" and a lossy sender.

**Cause.** Firefox reads a merged tile's slots through hidden `<video>` elements. The autoplay policy refused them, and `startAudio` played only the application's.

**Fix.** It plays the hidden ones too.

**Test.** The last one in `test/web/autoplay.test.js`.
