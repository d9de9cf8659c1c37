# The meeting page failed in a browser that blocks site data

**Found by** an independent tester (a model), with no fault. Firefox without cookies showed "The operation is insecure".

**Cause.** Each access to `localStorage` throws there, as a write does when it is full.

**Fix.** A choice that cannot be stored is kept in memory until the page closes.

**Cost.** Such a choice does not survive a reload.

**Test.** `test/web/meeting-devices.test.js`.
