# A screen's only frame waited 3 s in Firefox (partly fixed)

**Found by** a developer (a model), as the limit of [the fix for still screens](still-screen-stays-blank.md).

**How it showed.** A canvas share drew one frame, and `slots` arrived 40 ms after it. In Firefox the tile got its picture after 2.5 to 3.6 s, in 8 of 8 shares.

**Cause.** A new tile waits for a frame after its assignment, so that it does not [begin with an old one](stale-frame-in-firefox.md). A keyframe from just before the assignment did not shorten that wait.

**Fix.** Such a keyframe counts as the tile's own if the slot had been without a tile for over 1 s before it. The wait then ends 1 s after the keyframe, as it does for a later one.
Without that condition, the late keyframe of an ended share would start the next share.

**Result.** The picture appeared after 1.0 s in 8 of 8 shares, and never was the ended share's.

**Cost.** A keyframe of an ended share that is over 1 s later than signalling can be shown, if the next share's takes over 1 s more. The limit was 3 s.

**Open.** A slot that showed another member still needs the renewed subscription in Firefox. A timeout would end that wait too, but could show the other member. Chromium is unchanged.

**Tests.** `test/web/slots.test.js`, whose former todo test now passes. A new one has the other member's slot.
