# Cameras at 0.7 to 0.9 frames a second made their viewers rejoin every 3 s

**Found by** an independent tester (a model), with four such cameras, a clean link and no fault.

**Cause.** Their large frames arrived slowly, so the node often requested a keyframe. A client dates a keyframe by the frame before it, and subtracts 700 ms.
The beacon listed the tile for 1.2 s after the keyframe, by when that date was past the client's deadline. The earlier fix covered only gaps of over 1.5 s.

**Fix.** The node dates such a keyframe as the client does, once the frame before it is 500 ms older than the list time. The tile is then not listed, and its keyframe does not raise the node's watermark.
The tester's clean cases went from 9 to 15 rejoins to none.

**Cost.** A failure that only the client can see is found later if every tile is a camera under 2 frames a second and they are all unlisted at once.

**Open.** At 1 frame a second and 5% loss the viewer still rejoins, 8 to 15 times in 45 s. A trace showed that its picture does stop for 2 to 7 s while the node sends frames.
The watchdog cannot tell that from a node that loses packets, and a longer timeout would miss the deadline. `TestOneLostFrameOfASlowCameraCausesNoRejoin` shows it.
[A later fix](slow-camera-rejoins-at-takeover.md) made that test pass, and replaced the rule above.

**Tests.** `TestSlowCamerasCauseNoRejoin`. `TestLastingLossOfSlowCamerasCausesRejoinWithinThreeSeconds` checks that the deadline still holds.
