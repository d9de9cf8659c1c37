# A phone's participant list was one row high

**Found by** an independent tester (a model). The focus could also move to tiles behind the panel.

**Cause.** The host's controls took the list's height, and the panel only covered the tiles.

**Fix.** The list keeps 168 px, buttons are 40 px on touch screens, and covered buttons are hidden.

**Test.** "a phone's panel shows several rows" in test/browser/host-actions.test.js.
