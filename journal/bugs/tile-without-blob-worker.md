# A page without blob workers could show another member in a tile

**Found by** the expected-failure test that [the keyframe gate](wrong-member-in-tile.md) left.

**Cause.** The gate ran only in a worker from a blob. Without it the SDK polled the CSRC, which names a frame that has already been shown.

**Fix.** The gate has two further hosts: a worker from the SDK's own file, and in Chromium `createEncodedStreams` on the page's thread. The polling is gone.
If no host is possible, the slot does not play and the room emits `video-unavailable`.
Copying checked frames to a canvas was rejected: a browser can drop the keyframe, which alone has a CSRC.

**Cost.** Firefox shows no remote video in a page that forbids every worker the SDK can load, nor does a browser without encoded transforms.
The gateway's policy allows workers of its own origin, which lets a test narrow it to them.

**Tests.** "never show each other's member" in `test/browser/tiles.test.js`, for Chromium without workers and Firefox without blob workers, and `test/web/slots.test.js`.
