# A member with a revoked token stayed after an end

**Found by** an independent tester (a model).

**Symptom.** A reload that crossed `POST end?revoke=true` stayed in 46 to 51 of 60 rooms.

**Cause.** The gateway had read an empty room, so the owner staged the revocation and no leave.

**Fix.** The owner decides from its own state. It ends the meeting that the request has read, and a later one only if that has a revoked member. So an end that is delayed inside the cluster spares a later meeting too.

**Tests.** `TestNoRevokedMemberStaysAfterAnEndThatCrossesItsJoin`, `TestDelayedEndLeavesALaterMeetingRunning`.
