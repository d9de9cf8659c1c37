# A repaired packet of a silent microphone held the audio watermark

**Found by** `TestTilesThatASlowLinkCannotCarryCauseNoRejoinAfterATakeover`, which failed from commit c8add92 on. That commit only shifted the timing.

**Cause.** A silent microphone sends a packet every 400 ms, so the repair of a lost one is at least that old. The node took its age for the sender's delay until the next packet.
The room's silence then seemed to be proven 400 ms later than it was. If a drain began just then, a member who heard nobody rejoined.

**Fix.** In a silence, only the newest packet measures the delay.

**What remains.** That test's drain, with eight members on slow, lossy links, still costs one of them an ICE restart for 28 of 200 other seeds, as before the fix (27). Its kill costs none.
