# Members that had reloaded before a crash made removals answer 503

**Found by** an independent tester (a model), with real processes, in 3 of 3 runs. Two members joined again, and 5 s later the owner and a standby were killed. Their mutes and removals, and each end, then answered 503.

**Cause.** One part was a rule that is [undone](cut-off-owner-keeps-forwarding.md#why-it-was-undone). The other still applied if a gateway was lost too:
since [an earlier fix](replaced-member-left-rival-record.md), every member that was replaced in the 9 s before the claim entered the record of rivals, although each holder had applied its leave.

**Fix.** A member that was replaced over 1.2 s before the first holder was lost is omitted. The header's `failedStandbys` has the new optional field `lossTime` for that.
Omitting every replacement before the claim would be wrong: a standby that was cut off first lacks it. The header alone does not show that with three nodes, where a silent standby is not replaced, so the new owner also uses that standby's last answer.

**Not covered.** A claim without a replica does not know the time of the loss, and keeps the 9 s. An owner that loses only standbys keeps the replacements of the 3 s before that.
The comparison with the owner's loss uses two nodes' wall clocks, as the 9 s do.

**Still open,** also without this fix, and seen only in simulation. If a cut-off standby has taken only members that are then replaced, no session shows the takeover, and after 4.5 s it counts as crashed:
`TestRemovalIsUnavailableWhileAStandbyServesOnlyReplacedMembers`. The undone rule covered three of that test's four cases, since the owner crashes too. No other fix has been attempted.

**Cost.** One optional field in the room header.

**Tests.** `TestMembersThatWereReplacedBeforeACrashAreNotRecorded`, and `TestRemovalIsUnavailableAtTheNextOwnerWhileAStandbyServesAReplacedMember` for the opposite case. That one also passes if every replacement is omitted, so it does not test the 1.2 s limit.

**Later.** The open case is [fixed](host-crash-blocks-ends.md).
