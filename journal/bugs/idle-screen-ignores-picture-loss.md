# A viewer that could not decode an idle screen's replay got no other

**Found by** a developer (a model), in virtual time. One of 110 late viewers in Chromium also got no picture, but that run left no trace, so its cause is unknown.

**Cause.** Picture loss only led to a keyframe request, which an idle source may never answer.

**Fix.** Picture loss after a replay restarts the tile from the chain, if that takes under 3.5 s to send.
Picture loss after a live frame does not, since a browser's periodic report can cross that frame.

**Cost.** That viewer sees the chain's pictures pass by again.

**Test.** `TestChainOfIdleScreenIsRepeatedAfterPictureLoss`.
