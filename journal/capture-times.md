# One clock for a Go recorder

## Problem

`CaptureTime` came from the node's sender reports. They come once a second, and only after the sender's own, so it was 0 for seconds after a join or takeover. Each node starts its timestamps at its own origin, so `Timestamp` jumped by 16 s at a takeover. A frame did not say whether it was a camera's or a screen's.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Send a report at once, from the arrival times | A browser fits a line through its reports, and an early wrong one disturbs lip sync. It gives no source. |
| Let the client ask for a report (RFC 6051) | Each new slot waits a round trip. It gives no source. |
| Derive timestamps from the wall clock | It needs synchronized nodes, and moves the 32-bit wrap into any call of a released SDK. |
| Hold frames until `slots` names them | Media would wait for signalling, and a slot can change its source twice meanwhile. |
| **A header extension with the age, the send time and the source** | Chosen. It replaces the estimate extension, so packets keep their size. Only an answer lists it, so offers do not grow. |

The client takes the fastest arrival as the path's delay, so no two clocks need to agree. In virtual time, at 3% loss, every frame from the first is within 50 ms of its true capture time.
