# With every video slot in use, the camera of the speaker was never paired

**Found by** an independent tester (a model).

**How it showed.** With 18 tiles, the speaker stayed in audio slot 0 and video slot 17.

**Cause.** The tile in the paired slot moved only to a free slot.

**Fix.** Without one, the two tiles exchange slots at the keyframe of the speaker. Waiting for simultaneous keyframes of two senders was rejected, since their budgets are independent. A screen is not displaced, since it may not answer a request.

**Cost.** The displaced tile waits for a keyframe. With the other fixes of its commit, `sim scenarios/all-hands.yaml --scale 0.3 --duration 60s` went from 17.5 to 19.9 keyframes a sender minute, and from 3.1 to 3.2% stall.

**Tests.** `TestSpeakerIsPairedWhenEverySlotIsInUse`.
