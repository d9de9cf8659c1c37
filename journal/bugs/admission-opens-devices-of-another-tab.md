# An admission opened the devices that were on in another tab

**Found by** an independent tester (a model). A user waited for one meeting with both devices off, and unmuted in another tab's meeting. The admission published both devices.

**Cause.** The page reopened the choices in `localStorage`, which all tabs share.

**Fix.** Each tab remembers the sources that it has turned on, and reopens only those. The saved choices serve only the preview.

**Test.** `test/web/meeting-devices.test.js`.
