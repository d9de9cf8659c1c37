# No shortcut worked on a non-Latin keyboard layout

**Found by** an independent tester (a model). With a Russian, Greek, Hebrew or Arabic layout, M and Ctrl+D left the microphone on, in Chromium and Firefox.

**Cause.** The page looked shortcuts up by `event.key`, which is the layout's letter.

**Fix.** A non-Latin letter counts as the Latin letter of its `event.code`. Using `event.code` always would move the shortcuts of Dvorak and AZERTY users away from their letters.

**Cost.** None known.

**Test.** `test/browser/devices.test.js`, "follow the shortcuts on a non-Latin keyboard layout".
