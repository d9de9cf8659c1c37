# A tile that started from the cache lagged by seconds in Chromium

**Found by** an independent tester (a model): a camera that was shown again stayed 5 s behind for 6 s, with no pause reason, while all its packets arrived.

**Cause.** A log of the node's frames showed a chain of over 12 s sent within 10 ms, with timestamps up to 3.9 s old.
Chromium fits arrival times to timestamps. It took the burst for network delay, and held the live frames back by as much.

**Fix.** The timestamp of a frame from the cache is at most 200 ms behind that of a live frame at the time it is sent.
Live frames keep theirs, so lip sync still follows a slow uplink. Refusing long chains was rejected: an idle screen has nothing else.

**Cost.** The timestamp of a cached frame, and so its `CaptureTime` in the Go SDK, can be later than its capture.

**Test.** `TestReplayedFramesHaveRecentTimestamps`.
