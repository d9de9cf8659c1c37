# A stale keyframe rewound tiles on a large room's further workers after a takeover

**Found by** a developer (a model), as a limit of [an earlier fix](rewind-through-takeover.md). In virtual time an overtaken keyframe rewound a tile by 133 ms, and a probe delivered a keyframe that was 5 s old.

**Cause.** A mirror assembles the sender's packets again, but did not know that the uplink was inherited. So it ran neither check.

**Fix.** The sender's state carries the takeover's time, the replica's layer timestamps, and each stream's first timestamp, which can precede the relaying.

**Cost.** As on the sender's worker, a refused keyframe delays the picture until the requested one.

**Tests.** Those in `internal/media/forwarder/takeover_rewind_test.go`.
