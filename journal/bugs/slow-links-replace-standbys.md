# Slow links between nodes replaced standbys without end

**Found by** a model, while it wrote a test.

**How it showed.** With queues of up to 0.6 s in each direction, a room dropped up to 60 standbys a minute.

**Cause.** Each peer in turn exceeded the timeout of 0.6 s, and its successor was no better.

**Fix.** After two returns from such a silence within a minute, or while most replies are late, a node keeps a silent standby until its grant expires, after 3 s. A waiting mute or removal ends that.

**Test.** `TestLinksWithLongDelaysCauseNoEndlessReplacements` and `TestDelayOfAllLinksReplacesNoStandby`.
