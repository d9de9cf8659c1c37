# Two sources were sent below their size

**Found by** an independent tester (a model), with no fault.

| Symptom | Cause | Fix |
|---|---|---|
| With `videoCodec: 'vp9'`, Firefox sent a 720p camera as three layers of 180p | Without spatial layers the SDK used VP9 simulcast, which Firefox encodes at the first layer's size. Firefox's side was not traced. | VP8 substitutes in a browser without spatial layers |
| A shared window of 400x300 from Chromium arrived as 200x150 | Under 480x270 pixels Chromium encodes only the lowest layer, which had half the size | Both layers of such a screen have the full size. The SDK follows a window's size as it does a camera's. |

Deactivating a small screen's upper layer, as for a camera, was rejected: Firefox, which encodes it, would fall from 15 to 5 fps.

**Cost.** Firefox does not send VP9. It still receives it.

**Tests.** `test/web/senders.test.js` and `test/web/encodings.test.js`.
