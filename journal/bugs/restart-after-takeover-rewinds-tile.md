# An ICE restart just after a takeover took a tile back in time

**Found by** a developer (a model), in 2 of 6 seeds of a scenario with screens and a drain, in `sim` at commit f1522e6c.

**How it showed.** Two seconds after the drain, a weak viewer's screen went back by 0.4 to 0.6 s, which breaks promise 2.

**Cause.** The new owner's offer of a further standby restarted ICE. The client selected a standby's pair for 20 ms, and applying its SSRCs reset the decoders.
For 2.5 s after a takeover the node answers a picture loss by retransmitting the last keyframe and its successors, because a client that has decoded them discards the copies. This client had forgotten them.

**Fix.** A check with a later offer's credentials forbids that retransmission until the slot's next keyframe. The picture loss then gets a new keyframe.

**Cost.** One keyframe request, within the sender's limit.

**Test.** `TestDecoderResetInAnICERestartAfterATakeoverRewindsNoTile`.
