# A tile lost its picture and its size with its slot

**Found by** an independent tester (a model), as regressions of [the fix that keeps other members out of a tile](wrong-member-in-tile.md), which emptied the element.

| Symptom | Cause | After the fix |
|---|---|---|
| A still screen that was hidden and shown again stayed empty for 4 s or for ever | The element connects after the slot's first frames, and the screen sends no other. The node's delayed last frame had cut that to 2 s. | A picture within 30 ms |
| Each move between slots blanked a camera for 110 to 150 ms | The same wait, for one frame | 2 to 14 ms in 17 of 18 moves in Chromium, and 107 ms in one. Up to 31 ms in Firefox. |
| The documented example sent 152 subscriptions in 20 s | An empty element without a CSS size is 300x150, and fitted into the viewport. With a picture it wrapped out of it. | None |

**Fix.** An element that leaves a slot gets a new stream, as before, so the slot cannot reach it again. That stream holds a canvas copy of the element's own last picture.
Once the next slot is confirmed, its track replaces the copy within the stream, which keeps the picture until the next frame.
Without the keyframe gate the last picture may be another member's, so no copy is made.
While an element is empty, inline `contain-intrinsic-size` and `aspect-ratio` stand in for its picture's size.

| Rejected on paper | Why |
|---|---|
| Connect the next tile before the keyframe, once the track has output the previous member's last frame | That frame may still be on its way to the elements |
| The copy as `poster` | It loads asynchronously, needs `img-src`, and a reused element could show the previous one |
| `width` and `height` attributes | They fix the other dimension of an element whose CSS sets only one |

**Cost.** One canvas for each tile without a slot. A tile that returns shows its old picture until the next frame, as in the release.

**Open.** A keyframe names its member but not its source, so the gate cannot tell a change between one member's camera and screen from a change of layer.
With `slots` withheld, the camera's tile shows that member's screen. With timely signalling it did in 0 of 12 switches. A complete fix needs the source in the media; [a later one](tile-shows-other-source.md) covers this case.

**Tests.** "keep their picture without a slot" and "keep their size" in `test/browser/tiles.test.js`.
