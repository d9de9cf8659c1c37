# An idle screen's viewers got no picture, or an old one

**Found by** an independent tester (a model). The second and third causes below were found while fixing the first.

**How it showed.** A source that sends nothing while idle answers no keyframe request. After 25 s of activity, a late viewer got no picture and no pause reason. After congestion, a tile stayed paused for `downlink` on 20 Mbps.

| Cause | Fix |
|---|---|
| The cache dropped a chain of over 96 KB | A screen's chain is kept up to 4 MiB or 4,096 frames. At half of either, the node requests a keyframe while the screen is active. A chain of over 96 KB is sent only after 3.5 s without a frame, by when any other source has answered |
| Frames of a replay were overdue after 1.3 s, so a slow link restarted the replay without end | No frame of an idle screen is overdue |
| The chain held only base frames, and a tile at a reduced frame rate skips the others, so the last picture could be missing | The cache keeps each layer's latest 12 upper temporal frames. A replay includes them, and a playing tile gets them once the screen is idle. If it has passed a reference, it restarts once, provided that the chain takes under 3.5 s |
| Without any chain, the tile kept its last pause reason, or had none | It is paused for `sender`, unless it still shows the previous owner's picture |

Renewing the chain at 96 KB was rejected by calculation: a keyframe every 4 s for every viewer of a moving screen.
Keeping only the frames since the last base frame was written first. It passed with the test encoder, but an encoder may let an upper frame refer to one before that base frame.

**Cost.** Up to 4 MiB for each screen, and one keyframe for each 2 MiB of its lowest layer: every 80 s or more at 200 kbps.
A late viewer of such a source sees the pictures since that keyframe pass by. In Chromium, with a canvas that had changed for 40 s, the right picture was there after 6 s; after 100 s of changes, 13 s.

**Limit.** A new owner has no chain, nor has another worker of a large room before its first viewer. A late viewer there is told `sender` until the source sends a keyframe.

A late viewer also gets only the lowest layer. These ways to close both limits were rejected on paper:

| Option | Why not |
|---|---|
| Replicate the chain | Only the old owner has the frames, so every screen's lowest layer would flow to both standbys |
| A chain for the upper layer | It reaches 4 MiB in 28 s, so renewing it costs every viewer a keyframe each 14 s. Replaying it after the lowest layer rewinds the tile |

The remaining way is for the sender's SDK to encode its last picture again on request. That was not tried.

**Tests.** Those in `internal/media/forwarder/idle_restart_test.go`.
