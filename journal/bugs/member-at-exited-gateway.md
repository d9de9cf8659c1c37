# A member whose only gateway had exited was timed out

**Found by** a developer (a model), as the remainder of [the fix for a silent gateway](member-at-isolated-gateway.md). With real processes, 100 of 100 members without media were removed 30 s after their gateway was killed.

**Cause.** The owner held the timeout for a silent gateway, but not for one whose connections had closed. A partition with resets closes them too.

**Fix.** Both count alike. A gateway that shuts down also no longer reports its clients' connections as closed by them, which still cost 1 of those 100 members.

**Cost.** The owner cannot tell such a member from one that has vanished, so that one stays listed until 30 s after the gateway's return, or for 10.5 minutes. Members with media, and those that closed their connection, time out as before.
A node that never knew the gateway holds the timeout for its own first 10 minutes; an independent tester (a model) showed that a rolling restart ended the hold without that.
The hold does not survive a claim without a replica.

**Tests.** `TestMemberWhoseOnlyGatewayHasExitedIsKept`, `TestMemberWhoseOnlyGatewayHasExitedIsKeptThroughARollingRestart` and `TestMemberWhoVanishesWithAnExitedGatewayIsRemoved` in `internal/sfu/control`, and `TestShutdownIsNotReportedAsAClientsClose` in `internal/gateway/server`.
