# An admission opened a device that the page showed as off

**Found by** an independent tester (a model), by reading.

**Cause.** A device that failed to open, or was unplugged, stayed among the tab's chosen sources. If it worked again at the admission, it was published.

**Fix.** A failure or a disconnection removes the source, and the default device's replacement adds it again. A source that only the waiting room has refused stays.

**Test.** `test/web/meeting-devices.test.js`.
