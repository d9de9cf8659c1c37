# An old keyframe was shown after a takeover

**Found by** an independent tester (a model), as a failure of `test/browser/presenter.test.js` in 1 of 7 runs: Firefox had received no FIR.

**How it showed.** With two runs at once on three cores, 6 of 22 failed that way. A log of each request showed that the new owner sent a
PLI for the camera alone, because the screen's tile was already playing 21 ms after the takeover. 260 ms later it asked for the screen too.

**A wrong guess.** That looked like a keyframe that Firefox had sent by chance, which would have made the test wrong. But the same 21 ms in
every failure was no chance. A log of the packets showed one RTX packet, repeated every 4 ms, with a whole keyframe that was 2.2 s old.

**Cause.** Firefox probes a new path with retransmissions of earlier packets. A stream on a new owner has no state, so it took
that packet as its start. Viewers saw the picture go back by seconds, and the real keyframe was requested only when the layer counted as broken.

**Fix.** On an inherited uplink, a retransmission counts only if it was requested, or follows the stream's first original packet.
Dropping every unrequested retransmission would also lose the repairs that probes supply by chance in an ordinary call.

**Cost.** None measured. The browser test is unchanged.

**Test.** `TestProbeThatRepeatsOldKeyframeIsIgnoredAfterTakeover`.
