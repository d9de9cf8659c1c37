# The audio that a drain seemed to lose during joins was a newcomer's handshake

**Found by** a developer (a model), in a [rerun of recorded faults](../recorded-failover-faults.md): one drain in ten lost 80 ms of audio at a round trip of 40 ms.

**Cause.** The test was wrong. In each of its four failing seeds the gap began 0.4 to 3.5 s after the takeover, at a speaker's first frame. The checker counts speech from the acknowledgement of the join,
which precedes the two round trips of ICE and DTLS, and the report attributes every gap within some seconds of a fault to it. The same 30 seeds without a drain have 50 such gaps of 80 ms.

**Fix.** `TestDrainDuringJoinsAndLeavesLosesAtMostOneRoundTripOfAudio` omits each member's first two round trips, and keeps its limit, seeds and workload. It also passes for 200 seeds. The servers, the checker and the report are unchanged.
