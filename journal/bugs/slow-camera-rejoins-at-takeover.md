# Viewers of a slow camera rejoined at takeovers and after lost frames

**Found by** an independent tester (a model), with one camera at 1.3 frames a second or less. The viewer restarted ICE and kept its session. Commit 7f5a4ee did not.

| Cause | Fix |
|---|---|
| Neither the node nor the SDKs counted a keyframe until another frame followed it, which was after the deadline | The node counts a tile's first frame. A flag in the beacon says that nothing has followed a playing tile's keyframe, and the SDKs then count it. The node's rule for outdated keyframes is removed. |
| A keyframe was requested only within 80 ms of a camera's packet, so the request waited for one frame and the keyframe for another | One request is sent between two frames, if any packet of the sender is that recent |
| A lost packet was abandoned after ten copies, although the next keyframe was seconds away | If the frames are 400 ms apart, the repair continues until the frame is 1.5 s old |

**Results.** Rejoins in 20 calls with one camera, whose faults are spread over the frame interval; before and after:

| Frame interval | Takeover | All video lost for 1.1 s |
|---|---|---|
| 500 ms | 0, 0 | 2, 2 |
| 770 ms | 2, 0 | 2, 0 |
| 1,000 ms | 2, 0 | 1, 0 |
| 1,100 ms | 2, 0 | 2, 0 |
| 1,250 ms | 20, 1 | 2, 1 |
| 1,430 and 1,600 ms | 20, 0 | 0, 0 |
| 2,000 ms | 10, 0 | 0, 0 |
| 3,300 ms | 12, 10 | 0, 0 |

**Cost.** None was found. With half of 50 links weak, five seeds had 16.3 keyframes a sender-minute before and 16.1 after, and 1.7% stall in both.

**Open.** A gap of about 2.4 s between two pictures still causes a rejoin, as when a takeover loses one frame at 0.8 frames a second. The other 600 ms of the deadline
are the margins for capture times and timers, and less would risk promise 3. `TestTakeoverWithSlowCameraCausesNoRejoin` remains an expected failure, at one of its four offsets.
A page that cannot read beacons still counts no single keyframe. The tester's case of 5% random loss was not run again.

**Tests.** `TestTakeoverWithCameraAtOneFrameASecondCausesNoRejoin`, `TestOneLostFrameOfASlowCameraCausesNoRejoin`, `TestKeyframeRequestReachesASlowCameraBeforeItsNextFrame`, and "a keyframe confirms its tile" in `rejoin-deadline.test.js`.
