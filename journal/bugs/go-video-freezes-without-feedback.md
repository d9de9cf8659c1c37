# A Go sender's video froze after 19 s without feedback

**Found by** `TestCameraIsSeenThroughALongOutageOfOnlyItsDownlink`.

**Cause.** libwebrtc's backoff takes a fifth off the estimate each second, down to 30 kbps. Under about 130 kbps, the voice, the fallback stream's refreshes and the lowest layer exceed the pacer's rate, and frames wait there for seconds. So the backoff froze the picture and still sent about 150 kbps.

**Fix.** For the Go SDK the backoff ends at 280 kbps, which is the lowest limit that a node sets, for the same reason. A lower estimate that was measured stays. Of 40 seeds, 26 froze before and none after.

**Cost.** A sender without feedback paces at 280 kbps until its session is replaced.

**Open.** The synthetic sender models a browser and keeps libwebrtc's backoff, so that test keeps its marker. Chromium itself [stops sending after 8 s](downlink-outage-silences-sender.md).

Nothing that the node sends reaches such a client, and Chromium stops because its ICE pair is no longer writable, which no page can override. A floor in the offer (`x-google-min-bitrate`) would help only the model, so it was not built.

**Test.** `TestGoCameraIsSeenThroughALongOutageOfOnlyItsDownlink`.
