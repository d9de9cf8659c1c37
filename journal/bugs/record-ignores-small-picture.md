# A call record ignored a picture that the sender's uplink kept at 90p

**Found by** an independent tester (a model). With an uplink of 150 kbps, the viewer's record blamed nothing, or a takeover of 0.1 s.

**Cause.** Only frozen video counted against a sender.

**Fix.** A playing tile counts as reduced while its next layer is off and the sender's estimate cannot afford it, so a small camera is not blamed. That is a finding for half of the tile time, or for one tile at a quarter of its height. One half-size tile of three is not. A weight of 0.05 first ranked this above the member's own slow uplink when both ends were slow, so it is 0.015. The sample has two more integers.

**Test.** `TestViewersRecordNamesASenderWhoseUplinkReducesItsPicture`, also across a takeover and across sections.
