# A viewer kept the previous slide after its outage

**Found by** an independent tester (a model): the slide changed in a viewer's outage of 5 s or more. 7 of 7 viewers kept the old one; after the fix, none of 3.

**Cause.** Packets that no feedback covered were left to the receiver's NACKs, which need a later packet.

**Fix.** Such packets of a screen's last frame are resent. If feedback has passed that frame and it is unacknowledged after 1.5 s, the tile restarts. That also covers an outage that outlasts the packet history.

**Cost.** A needless restart if only the feedback was lost for that long.

**Test.** `TestLastFrameOfAScreenReachesAViewerAfterItsOutage`.
