# Firefox began a new share with the picture of the ended one

**Found by** an independent tester (a model): for up to 730 ms, in 7 of 8 restarts at a round trip of 100 ms with 5% loss.

**Cause.** A tile [waits for a new frame](stale-frame-in-firefox.md) in `getSynchronizationSources()`. Firefox lists a frame only when the next packet arrives.
So the first packet of the new keyframe listed the ended share's last frame, which was taken for a new one.

**Fix.** The tile waits until the list has reached a keyframe that followed its assignment, or for 1 s after that keyframe.
Without such a keyframe the list must change twice. One change still suffices if a keyframe preceded the `slots` message by under 1 s, since it may be the tile's own.
The old picture then appeared in 0 of 16 restarts on that link, against 8 of 8 before.

**Cost.** In Firefox, a still screen in a used slot appears up to 1 s later.

**Limit.** A frame of the ended share that is still in flight can appear in the next one, since frames name only their member. Chromium showed that once in 42 restarts, after a stop of 0 ms.

**Tests.** "in Firefox, the late listing of the last frame…" in `test/web/slots.test.js`.

**Also open.** A second tester (a model) saw Firefox show the ended share for 40 to 500 ms in 6 of 11 restarts whose keyframe took over 3 s. The slot releases its stale frame after `NEW_FRAME_TIMEOUT_MS`. No fix was tried, and no test covers this case.
