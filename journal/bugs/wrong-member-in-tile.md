# A tile showed another member

**Found by** an independent tester (a model): with three tiles in two slots and signalling 100 ms late, a tile froze on another member at 39 of 40 changes.
Another found that an element which is reused between a local and a remote track returned to its previous camera.

**Cause.** A tile played its slot's track until a `slots` message or a poll of the CSRC, and the decoder waits for neither. The tile was then paused on whatever it showed.
A reused element stayed in the previous track's list.

**Fix.** Both ends of a change of member wait for an event, not for a time:

1. An encoded transform holds the next member's first keyframe ahead of the decoder. The page gives the previous tile an empty stream, and then releases the keyframe.
2. The next tile connects once the track has output a frame at or after that keyframe's RTP timestamp.

Firefox connects elements on the thread of its media graph, so there each step also loads a frame into a spare element, which takes a round trip through that thread. Such a wait ends after 2 s at most.
`attach` detaches the element's previous track.

| Tried | Result |
|---|---|
| An empty stream, with polling and no transform | 6 and 11 wrong pictures in 300 changes |
| Setting the transform after the answer | Chromium ignores it. It must be set in the `track` event. |
| Waiting for the keyframe's CSRC in step 2 | A tile stayed blank in Firefox: a browser can decode a keyframe and drop it before the track, and only keyframes have a CSRC. The release had this fault too. |
| Holding the keyframe by backpressure | Chromium drops frames beyond 60 unread ones, and a node's replay can be longer. At least 5 of 300 changes took over 3 s. The gate queues them itself. |
| Keeping the last picture with a placeholder track (a0b6490) | Not carried over. Its test failed in Firefox for a reason that is not known, and an empty tile cannot be wrong. |

The chosen design showed no wrong picture in over 2,000 changes in Chromium and Firefox, each with its cluster on one core, some with 6% loss and takeovers.

**Cost.** A tile was empty while it changed its slot or session, which [a later fix](tile-without-slot-is-empty.md) ended. Video frames pass through one worker, for which a page's Content Security Policy needs `worker-src blob:`.

Without that worker the SDK polled, and a tile could show another member for up to 100 ms, until [a later fix](tile-without-blob-worker.md).

**Tests.** `test/browser/tiles.test.js`, `test/web/keyframe-gate.test.js` and `test/web/track.test.js`.
