# A new owner confirmed the resume of a member that had left

**Found by** two independent testers (models), as the remainder of [an earlier fix](resume-confirmed-just-after-takeover.md): with the store down, and for about 1 s under 10 to 15% packet loss between nodes.

**Cause.** A leave was announced at its commit, and replicated afterwards. A standby that took over without it confirmed the member's resume from its replica, once the store had failed or the claim had taken 200 ms.
A replaced member and one that had timed out had the same fault.

| Option | Result |
|---|---|
| Hold the acknowledgement for the standbys | Not sufficient: both SDKs also take their own leave in the roster for one |
| Let each resume after a slow takeover wait for the claim | Rejected: no member of such a room could resume during a store outage |
| Replicate the intent before the leave is staged | Chosen. Only that member's resume waits for the new owner's claim. |

**Fix.** `MemberState.HasLeaveIntent` reaches each standby that could take over before a requested leave, a replacement or a timeout is staged.
A takeover can now fall between the request and the commit more often, so an owner completes the requested leave of a member without a connection.

**Cost.** A leave, and a join that replaces a member, take one more round trip between nodes. In the 3 s after a standby has fallen silent, they wait for the end of its grant. A node of 7f5a4ee ignores the field.

With real processes and 13% loss at each node, 96 clients in a loop completed 3,050 joins and leaves in 80 s, against 5,231 before.
That run had over 70 takeovers, but did not reproduce the wrong answer on either version, so the case with the store up has no direct evidence.

**Not covered.** An administrator's removal commits at once; it is its reply that waits for the standbys. The cancellation of a join commits at once too, since its client has had no `joined`.
A standby that has taken over beyond an [ambiguous partition](../../docs/internals.md#failover) still lacks the leaves that the old owner commits after its grant's 3 s.
It confirmed such a resume in 2 of 90 variants in virtual time, both with four nodes in one zone; in 87 the old owner acknowledged no leave. The rejected second option would prevent it; nothing else was tried.
`TestStandbyBeyondAmbiguousPartitionConfirmsNoResumeAfterALeave` is an expected failure.

**Tests.** `leave_intent_test.go` in `internal/sfu/control`; the three cases with blocked standbys failed before. It replaces the expected failure, which required an acknowledgement that no standby knew of.
`TestNewOwnerConfirmsNoResumeOfMemberThatItsReplicaStillLists` required the same, and now uses a removal. It still fails with a `claimTimeout` of 0.
