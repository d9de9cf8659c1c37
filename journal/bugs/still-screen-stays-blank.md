# A still screen's tile stayed blank, with no pause reason

**Found by** an independent tester (a model), with a Go SDK presenter that sends one frame for each change or keyframe request.

**How it showed.** In Chromium the tile stayed empty until the screen changed: when the application moved the track to a new element, when a share restarted during a stall of the gateway or store, and when `slots` arrived 40 ms after the keyframe (10 of 10).
The developer (a model) found two more cases. A tile kept its snapshot of an older picture if the last frame preceded `slots`. And a share that took over another member's slot stayed blank in Firefox (5 of 5).

**Cause.** Each case needs a further frame, which an idle screen does not send. Chromium gives an element no frame from before its connection. Firefox lists a frame only when the next packet arrives, so the SDK never saw the change of member complete. The node could not tell, since the subscription was unchanged.

**Fix.** `web/sdk/screen-recovery.js` leaves such a screen out of the subscription for 200 ms, and the node starts the new tile from its cache. It acts 1 s after the keyframe or the element's connection, or 1.5 s if the slot is unconfirmed, and each further attempt waits four times as long. Before the subscription's first keyframe it waits 16 s, so that it does not abort a transfer on a slow link.

**Cost.** One more replay for that viewer. The replay is of the lowest layer, so the track's other elements lose resolution too if the source answers no keyframe request.

**Limit.** In these cases the picture appeared after 1.3 to 1.6 s in Chromium, and 2.7 to 3.8 s in Firefox. [A later fix](single-frame-waits-in-firefox.md) shortens one of them.

**Tests.** `test/browser/still-screen.test.js` and `test/web/screen-recovery.test.js`. The limit is a todo test in `test/web/slots.test.js`.
