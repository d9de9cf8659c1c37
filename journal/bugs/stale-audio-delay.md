# Audio kept a delay of 300 ms after a takeover

**Found by** an independent tester (a model), in 4 of 4 runs in which the owner was killed within 2 s after a lossy listener's last camera had ended.

**Cause.** The SDK keeps the delays of the latest `slots` message. A new owner or session assumed that the client had delays of 0, and without tiles it sent no message.

**Fix.** A session that has sent no `slots` within 2 s of its start on a node sends one, if its client supports the playout delay extension.

**Cost.** One message for each such client without tiles, at its join and at each takeover.

**Test.** `TestAudioDelaysOfAnEarlierParticipantAreResetWithoutTiles`.
