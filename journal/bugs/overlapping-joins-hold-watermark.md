# Members of a silent room rejoined while others kept joining

**Found by** an independent tester (a model), on real processes. Ten members a second joined with open, silent microphones. After a drain or a crash, the earlier members
rejoined every 0.9 s for as long as the joins continued. With no fault, so did the first members of each further partition.

**Cause.** A sender is expected from its handshake on, and has the input time 0 until its packets span 80 ms. With overlapping joins some sender always had that time,
so no audio watermark could reach the start of a new term, and each rejoin counted as one during which a sender was missing.

**Fix.** The proof carries `Sender.ConnectTime` for a member that joined this owner, as a lower bound of its input time. Until that time the member was not in the proof,
so the watermarks could already rise to it. An inherited member has no such bound, and a later session does not move it.

**Cost.** One more field in the proof.

**Test.** `TestOverlappingJoinsOfSilentRoomCauseNoRejoin` in `internal/testbed/sim`, for a new partition, a drain and a kill.
