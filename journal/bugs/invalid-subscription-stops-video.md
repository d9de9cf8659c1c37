# An SDK could keep sending a subscription that the gateway refuses

**Found by** an independent tester (a model). Commit 7f5a4ee has the JavaScript case too.

**How it showed.** A page attached a track 300 ms after `trackPublished`. By then the camera had been turned off, and later it was turned on again. From then on no new member had a picture.
In Go, `Subscribe` returned nil for 1,500 tiles. The message exceeded 64 KiB, which closes the connection, and was repeated after each resume, so data messages and `Leave` stalled too.

**Cause.** An unpublished track still subscribed for its elements, so the list named one camera twice, and the gateway refuses such a list whole. The Go SDK validated no tiles.

**Fix.** An unpublished track subscribes to nothing. `Subscribe` returns the gateway's error at once, from `Subscription.Validate`, which both now use.
Merging tiles by member and source was not chosen: the stale element would raise the layer of the current track.

**Results.** The later member's picture plays in Chromium and Firefox. The Go member's data and `Leave` work after each invalid list.

**Cost.** None.

**Tests.** `test/web/unpublished-track.test.js` and `TestSubscribeRefusesTilesThatTheGatewayWould`. Both failed before the fix.
