# A tile went back by two frames when its sender made consecutive keyframes

**Found by** an independent tester (a model), 7 times with the Go SDK.

**How it showed.** A tile rewound by about 67 ms. In virtual time this happens at a change of layer, if either layer has no sender report yet, and the next layer's first keyframe arrives after the present layer's second.

**Cause.** Without reports, the node took an arriving keyframe for the same picture as the other layer's latest keyframe within 200 ms. With two keyframes in that span, it paired the first of one layer with the second of the other.

**Fix.** Each layer remembers its last six keyframes. The first keyframes of both layers within the span are paired, and later ones follow by their RTP timestamps.

**Cost.** If a layer starts at the second of two such keyframes, that one is taken for the first and refused. The upgrade then waits for its backoff of 500 ms and another keyframe.

**Tests.** `TestLayerChangeAtConsecutiveKeyframesDoesNotRewind`.
