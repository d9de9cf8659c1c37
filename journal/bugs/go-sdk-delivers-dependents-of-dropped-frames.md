# The Go SDK delivered the dependents of frames that it had dropped

**Found by** an independent tester (a model). A recorder of 6 cameras and 3 speakers blocked once in `HandleVideoFrame`, for 7 s.
About 1,800 later frames were undecodable in each of 3 runs, and no slot had recovered after 20 s.

**Cause.** The handlers' queue drops frames beyond 1,024. That happens after the receiver's check of references, so the receiver counted them as delivered.

**Fix.** A dropped video frame suspends its slot until a keyframe has been queued. Every 500 ms the SDK sends a PLI for each suspended slot,
unless the queue is still full. In the tester's case 0 of 2,875 frames were then undecodable.

| Rejected on paper | Why |
|---|---|
| One request at the drop | The queue can still be full when its keyframe arrives, and a PLI can be lost |
| `RequestKeyframes` for all slots | A suspended slot that has lost its tile would cause keyframes on the others indefinitely |

**Cost.** One keyframe of each affected sender, and the slot's frames until then, even if nothing referenced the dropped one.
A node ignores a PLI for a screen that has been idle for 2.5 s, so such a screen resumes only when it changes.

**Test.** `TestDroppedVideoFrameSuspendsItsSlotUntilAKeyframe`.
