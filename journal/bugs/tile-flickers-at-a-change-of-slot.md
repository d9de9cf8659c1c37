# A tile of the meeting page flickered at a change of slot

**Found by** a developer (a model), as the cost of [leaving a slot through a new stream](../slot-changes.md).

**How it showed.** The element is empty while it loads the snapshot of its last picture, so the tile showed its avatar for a display frame or two.

**Fix.** The SDK passes the snapshot's canvas to the page before it changes the stream. The page lays that over the element until the next `loadeddata`, or a pause.

| Display frames in 20 forced changes, on busy cores | Chromium | Firefox |
|---|---|---|
| The element is empty, and the canvas is inserted at `emptied` | 63, of which 33 uncovered | 53, of which 33 |
| The element is empty, and the canvas is inserted first | 79, of which none | 52, of which 10 |

Those counts come from the DOM in `requestAnimationFrame`, not from the screen. Firefox's remainder was not traced.

**Open.** An application's own element is still empty for that time. A tile from another page of tiles has no earlier picture; subscribing to it in advance would cost its bitrate.

**Test.** `test/web/meeting-tile.test.js`.
