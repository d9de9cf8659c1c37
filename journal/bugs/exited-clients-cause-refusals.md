# Clients that exited made a healthy owner refuse the others

**Found by** an independent tester (a model), on real processes. It was a regression from [the proof of ownership](superseded-owner-serves.md), and was never released.

**Symptom.** The store was down and a standby's zone hung. When three of five members closed their client 8 s later, the others' resumes got `unavailable` until the store returned.
With a healthy store, one of two speakers who exited just after a zone was killed made the room refuse everyone for 4 s.

**Cause.** Every member whose media had stopped counted as having followed another node, whenever and however it had stopped. Nobody times out while the store is down.

**Fix.** The owner decides when the silence is reported. A member has departed only if a peer was lost in the last 4.5 s, and its connection is not closed.
An exit closes the connection 700 ms before that report. A client that follows a standby leaves its gateway no sooner than 300 ms after it.

**Later fix.** Clients that vanished in those 4.5 s without closing their connection still counted for good. They stop counting once their path is lost, 5 s later, if the owner is in the majority and a client
that the lost standby could reach still sends to it (`TestClientsThatVanishWithHungZoneCauseNoLastingRefusal`).

**Cost.** None known.

**Tests.** `TestClientsThatStopAfterZoneFailureCauseNoLastingRefusal` and `TestClientThatExitsAfterZoneFailureCausesNoRefusal` in `internal/sfu/control`.
