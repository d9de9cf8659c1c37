# A still screen froze again and again on a steady slow link

**Found by** an independent tester (a model).

**How it showed.** At 800 kbps the picture changed once in 2.3 s, and the presenter encoded 13 keyframes in 30 s.

**Cause.** The cost of a layer excludes keyframes, so a still 1080p layer looked cheap. Its keyframe expired on the way, and the failure started no backoff. A keyframe of the lowest layer that outlasted the queue limit looped in the same way.

**Fix.** A tile starts an upper layer only if its latest keyframe crosses the link in 1.2 s, or 0.6 s for a camera, and probes for that rate. A layer whose first keyframe fails is marginal, with a long backoff. The lowest keyframe of a screen gets all the time that it needs. Giving the upper one that time too was rejected: each new page and each keyframe for another viewer would freeze the tile for seconds.

**Cost.** A link under about 1.1 Mbps stays at 540p for a keyframe of 150 KB. The size is learned again only at the next keyframe.

**Tests.** `TestStillScreenSettlesOnTheLayerWhoseKeyframeItsLinkCarries`.
