> Commit a0b6490 has the code of this entry. That code is not in the product.

# One member's picture in another's tile

## Problem

A browser test saw one member in another's tile in Firefox, once. We suspected that `requestVideoFrameCallback` describes one frame while
another is drawn. That guess was wrong. With signalling delayed by 600 ms, nearly every change of slot showed the wrong member
for about 500 ms, in Chromium too. A tile played its slot's track directly, and left it on a `slots` message or a polled CSRC. The decoder waits for neither.
Firefox moreover publishes its list of CSRCs only when the next packet arrives.

## Options

| Option | Result |
|---|---|
| Poll faster, or let the node leave a slot unused for a while | Not built. A stalled page or connection outlasts any fixed time. |
| The client acknowledges `slots` before the node reuses a slot | Not built. It changes the protocol, stops with the gateway, and does not help with a released node. |
| Always merge, and check each frame | Not built. Firefox cannot merge 16 tiles at full rate. |
| An encoded transform blocks the next member's keyframe until the page has disconnected the previous tile | Chosen. No wrong picture with `slots` withheld. The time to a joiner's first picture did not change measurably. |

Firefox connects elements on its media graph's thread. The SDK therefore loads a paused element as a barrier, which takes 5 to 25 ms, and connects the next tile only
once such an element shows a frame of the new member. The transform's worker took 0.2 cores in Firefox with 16 merged tiles.

Without a worker or `RTCRtpScriptTransform`, the SDK still polls the CSRC, and the race remains. A member's camera and screen have the same CSRC, so the gate does not separate those two.

## Firefox's frozen tiles

Firefox had frozen tiles for 18 s or more under overload. On one core this recurred in at least 6 of 9 runs. The slots decoded and the elements played, but
`requestAnimationFrame` and `requestVideoFrameCallback` had stopped for the whole page, while timers and idle callbacks ran. It began when tiles changed to their merged tracks.

A tile's `MediaStream` was empty for a moment at each change of track, which makes Firefox reload the element. With a placeholder track in the stream, and no other change, none of 5 runs froze.
We did not find out why a reload stops Firefox's rendering. The placeholder also removed the black frame at each change of slot. Disconnecting the tiles
before a replaced session closes removed the one at a rejoin.

## The browser tests on 2 cores

On 2 cores of a busy machine, at least 10 of 28 tests failed, nearly all because the browsers lacked CPU. A starved page rejoins, and applying the offers starves it further.

| Cost | Change |
|---|---|
| Chromium's own interface: 2 CPU seconds a window | Disabled |
| Firefox's start, 6 CPU seconds, fell inside the call | Browsers and windows open first. |
| Firefox's fake camera at its default rate, and the fake screen at full size | 10 fps, and the camera's size |
| Queued offers, and `getStats` repeated every 200 ms | The SDK skips superseded offers, and backs off. |

We did not measure each change alone. A call of three browsers still needs 1.9 such cores. With other work on those cores, 5 of 28 tests still failed.
Without pinning, all 28 passed in three runs at load averages of 50 to 90.
