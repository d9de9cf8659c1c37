# A keyframe that waited at its sender through a takeover rewound a tile

**Found by** a fault search, in 1 of 900 extended schedules, as a rewind of 299 ms.

**Cause.** One layer overtook another's keyframe in the sender's pacer. The old owner forwarded the later pictures, and the new one started from the keyframe. It cannot compare layers until their first sender reports.

**Fix.** The replica holds one instant on each layer's RTP clock. The new owner refuses a keyframe that is over 50 ms older than the first packet that it got of another layer, if that packet arrived first.

| Rejected on paper | Why |
|---|---|
| Replicate each tile's last picture | A replica is up to 5 s old |
| Refuse every keyframe captured before the takeover | A queue that keeps its order rewinds nothing, and those keyframes help to meet promise 3 |
| Discard the sender's queue at a takeover | A browser offers no way to do that |

**Cost.** `LayerTimestamps` in the replica, 8 bytes a layer, which the earlier release ignores. A refused keyframe delays the picture until the requested one. None was refused in `faults.yaml`.

**Limit.** The check is missing after a takeover from the earlier release. It also missed [a keyframe that arrives first](first-keyframe-rewinds-after-takeover.md).
[A later fix](rewind-on-further-workers.md) covers the other workers of a large room.

**Test.** `TestKeyframeThatWaitsAtTheSenderThroughATakeoverDoesNotRewind`.
