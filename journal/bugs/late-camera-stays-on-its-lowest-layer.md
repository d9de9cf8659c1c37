# A camera with a constant latency stayed at 180p, and overload was blamed

**Found by** an independent tester (a model), with a Go application that sent each picture 450 ms to 8 s after its `CaptureTime`. Its viewer and the recorder got 180p in 11 of 11 runs, and `GET quality` said `overload`.

**Causes.** A tile [leaves a layer whose frames are often late](lossy-path-keeps-top-layer.md), and counted from the capture. The statistics took every lowered limit of a tile for shedding.

**Fix.** A track keeps the lowest recent age of its arriving frames, of any layer. If even that misses the deadline, a lower layer would be no earlier, and lateness does not count. A layer that is left for lateness names the downlink if that is lossy, and otherwise the sender.

**Open.** The viewer's record still counts such video as frozen, as the definition of a stall does. Subtracting the sender's delay would also hide a standing queue in its pacer.

**Tests.** `TestConstantLatencyOfACameraLowersNoLayer`, `TestLayerThatIsLeftForLateFramesIsNotBlamedOnOverload`.
