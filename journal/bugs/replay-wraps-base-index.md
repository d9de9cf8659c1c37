# A burst loss in a long replay delivered a frame without its reference

**Found by** a fault search of commit a0b6490, whose fix was not merged. It broke promise 2.

**Cause.** VP8's TL0PICIDX has 8 bits. A replay sent hundreds of small base frames at once. A receiver that lost 130 to 256 of them took an earlier frame for the reference of a later one.
A chain of 96 KB could do that, and [the longer chains of screens](idle-screen-loses-its-chain.md) make it likelier.

**Fix.** A replay pauses after each 100 base frames until feedback has acknowledged them all. Since feedback can be lost, it also continues after 1.5 s, unless the receiver is unreachable.
A fixed rate of 100 frames in 1.5 s was rejected by calculation: the longest chain would take half a minute. A limit on the chain's length would leave an idle screen's viewer without a picture.

**Cost.** One round trip and a feedback interval for each 100 base frames of a replay.

**Test.** `TestBurstLossInALongReplayDeliversNoFrameWithoutItsReference`.
