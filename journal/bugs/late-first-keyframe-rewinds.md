# A tile went back by 100 ms just after its sender had joined

**Found by** the check of shown frames, in 1 of 4 runs of `peak.yaml --scale 0.15`. The release has the same code, but its checker sorted the frames.

**Cause.** Before the first sender reports, the node pairs the layers' keyframes by their arrival, within 200 ms. A weak uplink delayed the upper layer's first keyframe by 290 ms, so it was paired with the lower layer's second.

**Fix.** An arriving keyframe can be up to 1 s late. Among its possible partners, the earliest counts.

**Cost.** A layer that starts with the second keyframe of the first second waits for another one. In six runs of 600 joins, quality on good links moved by under 0.3 points.

**Test.** `TestLateFirstKeyframeOfALayerIsOlderThanTheOtherLayersSecond`. Two attempts at a test with a whole call did not reproduce the timing.
