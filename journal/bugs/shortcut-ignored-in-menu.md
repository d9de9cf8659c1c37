# Ctrl+D did not mute after a device was chosen

**Found by** an independent tester (a model), with no fault. The microphone stayed on.

**Cause.** Every shortcut was ignored while a menu had the focus, although only plain letters select options.

**Fix.** Shortcuts with Control or Meta work in a menu.

**Cost.** None known.

**Test.** `test/browser/devices.test.js`.
