# A screen's only frame waited 3 s in Firefox (partly fixed)

**Found by** a developer (a model), as the limit of [the fix for still screens](still-screen-stays-blank.md).

**How it showed.** A canvas share drew one frame, and `slots` arrived 40 ms after it. In Firefox the tile got its picture after 2.5 to 3.6 s, in 8 of 8 shares.

**Cause.** A new tile waits for a frame after its assignment, so that it does not [begin with an old one](stale-frame-in-firefox.md). A keyframe from just before the assignment did not shorten that wait.

**Fix.** Such a keyframe counts as the tile's own if the slot had been without a tile for over 1 s before it. The wait then ends 1 s after the keyframe, as it does for a later one.
Without that condition, the late keyframe of an ended share would start the next share.

**Result.** The picture appeared after 1.0 s in 8 of 8 shares, and never was the ended share's.

**Cost.** A keyframe of an ended share that is over 1 s later than signalling can be shown, if the next share's takes over 1 s more. The limit was 3 s.

**Second fix.** A slot that had shown another member still needed the renewed subscription. A timeout would end that wait, but could show the other member.
For 1 s after a screen's keyframe that changes the sender, a hidden element now reads the track. A frame with that keyframe's RTP timestamp completes the change.
A keyframe from just before `slots` also counts as the tile's own if the previous tile had another sender.

Two presenters took turns with a canvas of one frame, on busy cores. From the start of the share to the picture:

| Viewer | Before | After |
|---|---|---|
| Firefox | 2.9 to 3.6 s, 3 or 4 frames decoded | 1.2 to 1.8 s, 1 or 2 frames |
| Chromium | 1.6 to 2.9 s | 2.3 to 2.9 s, by the same code |

**Open.** Chromium gives an element no frame from before its connection, and the tile may connect only once the previous member's frames are out. So it still needs the renewed subscription.
Copying the decoded keyframe into the tile's snapshot would avoid that, and was not built.

**Tests.** `test/web/slots.test.js`, whose former todo test now passes. Three cases have the other member's slot.
