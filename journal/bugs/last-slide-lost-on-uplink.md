# A screen's last frame was lost on the uplink, and viewers kept the previous slide

**Found by** an independent tester (a model): a Go presenter changed its slide in an outage of 300 ms. 3 of 3 viewers had the old one after 45 s; after the fix, none.

**Cause.** Only a later packet reveals a gap, and an idle screen sends none.

**Fix.** After 1.2 s without a packet, the node requests the 34 packets after each layer's latest one, every 500 ms. A sender ignores numbers that it has not used.
The packet counts of sender reports were rejected on paper: the Go SDK sends one report for a change, which the same outage loses.

**Cost.** Under 1 kbps to an idle presenter, whose statistics count these NACKs.

**Test.** `TestLastFrameOfAScreenIsRepairedOnTheUplink`.
