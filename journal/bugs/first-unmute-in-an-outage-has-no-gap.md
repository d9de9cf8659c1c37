# Speech after an unmute during an outage was in no file and no gap

**Found by** an independent tester (a model), in 2 of 2 runs. A muted member unmuted and spoke during an outage of 4 s of its link. Its track began afterwards, without a gap. For a source that had been on before, the time was listed as `off`.

**Cause.** The node reported a source as on from when the update arrived.

**Fix.** A source that comes on within 3 s of an outage of over 1 s counts as on from that outage's start, so the time is `lost`.

**Cost.** A member who really unmutes just after an outage gets such a gap too. The node cannot tell the two apart.

**Test.** `TestSourceThatComesOnAfterAnOutageCountsFromItsStart`.
