# A tile in Firefox began with an old frame of its slot

**Found by** an independent tester (a model): 4 of 4 tiles that returned to a slot went back by 5.5 s, and 4 of 4 restarted shares showed the ended share for 200 ms.

**Cause.** Firefox starts an element with its track's last frame. The keyframe gate covers a change of member, so a slot that had last carried the same member connected at once.

**Fix.** In Firefox a tile connects once the slot has output a frame after its assignment, which is also when Chromium shows one.
A still screen's only frames can precede a late `slots` message, so the wait ends after 3 s without a pause reason.
Waiting for a keyframe instead was rejected: it can also precede that message, and a camera's tile would stay empty.

**Cost.** If `slots` arrives after the keyframe, a tile in Firefox starts one frame later, and a still screen up to 3 s later.

**Test.** `test/web/slots.test.js`.
