# A restarted share showed the end of the previous one (partly fixed)

**Found by** a developer (a model), as the open case of [a tile's other source](tile-shows-other-source.md).

**How it showed.** A member stopped a share and began another. If media was later than both `slots` messages, the new tile played the remaining frames of the first.

**Cause.** Both shares have the same member and source, so the keyframe gate sees no change. Chromium connected the tile at once, and Firefox after any two frames.

**Fix.** For 1 s after the end of a share's tile, only a keyframe starts the next share in that slot. Later frames count as before, since the new keyframe can precede `slots`.

**Tried first.** Connecting only after the keyframe's output made Chromium miss a share's only frame: its picture took 1.6 to 2.5 s instead of 0.4 to 1.2 s.
Chromium now connects when the keyframe passes the gate. Of 11 restarts on busy cores, 10 needed no second frame, against 11 before the fix.

**Cost.** If the new keyframe precedes `slots`, a share that restarts within 1 s appears up to 1 s and two frames later.

**Open.** Media that is over 1 s later than signalling, and a late keyframe of the ended share. Only a number of the share in its keyframes would tell, which changes the protocol.

**Tests.** The cases on a restarted share in `test/web/slots.test.js`, which models Firefox. A todo test has the late keyframe.
