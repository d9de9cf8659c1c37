# An outage of 1.1 to 1.4 s froze a tile for 2 to 3 s more

**Found by** an independent tester (a model).

**How it showed.** The tile stayed frozen, and reported as playing, until the 3 s timeout of the receiver.

**Cause.** There were two. The packet buffer of the Go SDK discarded a retransmission whose entry held a newer packet. And the node dropped a queued repair whose frame had expired, and went on sending frames that depend on it.

**Fix.** The buffer grows whenever two undelivered packets collide. The node restarts the tile wherever it gives up a packet that the receiver needs, which for H.264 is any packet.

**Cost.** A keyframe for each such outage. Measured together with the other forwarder fixes of its commit, `sim scenarios/peak.yaml --scale 0.5 --duration 120s` kept its mean stall of 1.36% and its 14.0 keyframes a sender minute.

**Tests.** `TestLateRetransmissionIsKeptBehindManyNewerPackets`, `TestTileResumesWithinASecondOfOutagesAroundTheFrameLifetime`.
