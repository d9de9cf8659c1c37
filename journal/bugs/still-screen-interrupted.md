# A still screen was interrupted on a clean link, and an idle one gave late viewers no picture

**Found by** an independent tester (a model).

**How it showed.** A 1080p tab of dense text fell to 540p or paused, with 10 keyframe requests in 30 s. No late viewer of an idle canvas got a picture.

**Cause.** There were seven.

| Cause | Fix |
|---|---|
| Chromium drops frames, and then sends one of the top temporal layer without the sync flag. No receiver can use it, and the node took its layer for blocked until the next frame, seconds later | Such a frame ends the wait |
| A frame of 450 KB arrives for over a second, and its layer counted as blocked | Not while that frame grows |
| The encoder skips frames after a large one, and its layer counted as stopped | A layer stops after three frames of another, beyond the time for which it may skip, or when the node has paused it |
| Browsers report picture loss after 3 s without a frame | It is ignored for an idle screen whose keyframe was delivered |
| The cached chain was replayed only if it was quick to send | After 1 s without a frame, any chain is |
| Chromium then showed nothing to 2 of 10 viewers, since the element can connect after the burst | The last frame follows 800 ms later. Then 30 of 30 had a picture |
| A source that cannot answer was asked every second | The interval doubles after four unanswered requests |

**Fix.** See the table. A time limit of 3 s for an overtaken layer was tried: it made the lowest layer of an idle screen unavailable, and with it the chain.

**Cost.** A layer that the sender stops by itself is noticed after 2 to 3 s if the screen sends one frame a second. A source that answers no request shows a late viewer only its lowest layer, and nothing if that chain has exceeded 96 KB.

**Tests.** `TestUpperTemporalFrameWithoutItsReferenceDoesNotBlockAnIdleScreen`, `TestSlowlyArrivingScreenKeyframeIsNotRequestedAgain`, `TestIdleScreenReachesALateViewerAndIgnoresItsPictureLoss`, `TestLastPictureOfAnIdleScreenArrivesAfterItsSlotIsKnown`.
