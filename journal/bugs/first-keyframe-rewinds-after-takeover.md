# An overtaken keyframe that arrived first after a takeover rewound a tile

**Found by** a developer (a model), as a limit of [an earlier fix](rewind-through-takeover.md). In virtual time it rewound a tile by 133 ms.

**Cause.** Before a layer's first packet, a new owner could not tell whether that layer had overtaken the keyframe or was paused.

**Fix.** The replica also holds its instant on the sender's absolute send time, so the first packet shows when the sender switched to the new owner.
A keyframe that was captured over 50 ms before that waits. It passes once the first packet of every other running layer shows that it was not overtaken, and is otherwise replaced by the requested keyframe. That one waited too, until [a later fix](requested-keyframe-held-after-takeover.md).

| Rejected on paper | Why |
|---|---|
| Every keyframe waits for the other layers | A new owner turns off the upper layers of a lossy sender, so that wait would be common |
| Take the replica's age from the nodes' wall clocks | With skew, requested keyframes would wait |

**Cost.** `SendTime` in the replica. 3,000 extended schedules had the same failures before and after, and the mean of their longest video gaps went from 550 to 551 ms.

**Limit.** The wait ends 2.5 s after the takeover, since an idle screen may send no other keyframe. A replica without sender reports relates no clocks.

**Tests.** `TestOvertakenKeyframeThatArrivesFirstAfterATakeoverDoesNotRewind`, `TestOvertakenKeyframeThatFollowsTheReplicaDoesNotRewind` and `TestRequestedKeyframeAfterATakeoverWaitsForNoPausedLayer`.
Their delayed packets now get their send time as they leave, as in a pacer.
