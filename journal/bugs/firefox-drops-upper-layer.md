# A Firefox sender delays or drops its upper layer (open)

**Found by** an independent tester (a model). On a clean link, a simple 640x360 canvas alternated between 180p and 360p, and took about 10 s to resume 360p. Our 720p canvases resumed in 1 to 4 s.

**Cause.** The node kept both layers active, and Firefox encoded only the lowest. Its WebRTC log showed an estimate of 281 kbps 3 s after a probe of 1,780 kbps, and the layer started once it had passed 370 kbps. Why the estimate fell is not established.

**Failed attempt.** We applied [the presenter's reduced feedback](still-screen-restarts-upper-layer-slowly.md) to cameras. The layer still took 5 and 7 s to resume, and still stopped while it was needed.

**Test.** `test/browser/firefox-upper-layer.test.js` is an expected failure, which occurred in 3 of 6 runs. Observed for 20 s, the layer dropped in 2 of 2 runs with a microphone and a round trip of 40 ms, and in 0 of 2 with neither.
