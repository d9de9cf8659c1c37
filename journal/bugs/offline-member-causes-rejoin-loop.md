# One member without a media path made the others rejoin for 30 s

**Found by** two independent testers (models). A member had signalling but no UDP. After a drain, a takeover or a standby's pause, healthy members restarted ICE up to 37 times.

**Cause.** A sender that a failure has cut off keeps its listeners' requests from raising their watermarks for good. The owner knew that an outage was older than the failure only from the session's replica, and only after a takeover or drain. A new session has no replica.

**Fix.** The owner sets `MemberState.HasOwnOutage` when a member stops sending, or fails a handshake for 4 s, in the middle of a term. The flag is replicated, and ends when the member's media arrives.

Each new term then still cost a listener one ICE restart, which [a later fix](offline-sender-costs-a-rejoin.md) removed.

**Test.** `TestMemberWithOnlySignallingCostsTheOthersAtMostOneRejoin`.
