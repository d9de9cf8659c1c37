# A screen's first sound was lost without a gap

**Found by** an independent tester (a model), in 2 of 2 runs. The sound began during an outage of 4 s of the presenter's link, and no gap listed its 200 packets.

**Cause.** The source counted as on only from its first packet at the node, so the time before needed no proof.

**Fix.** It is on from the start of the share. The recorder collects the proofs from then, and lists the track once any sound has arrived.

**Not covered.** If all of a share's sound falls into outages, only its video lists them.

**Test.** `TestScreenSoundThatStartsInAnOutageIsAGap`.
