# Members that had reloaded before a crash made removals answer 503

**Found by** an independent tester (a model), with real processes, in 3 of 3 runs. Two members joined again, and 5 s later the owner and a standby were killed. Their mutes and removals, and each end, then answered 503.

**Cause.** One part was a rule that is [undone](bug-cut-off-owner-keeps-forwarding.md#why-it-was-undone). The other still applied if a gateway was lost too:
since [an earlier fix](bug-replaced-member-left-rival-record.md), every member that was replaced in the 9 s before the claim entered the record of rivals, although each holder had applied its leave.

**Fix.** A member that was replaced over 1.2 s before the first holder was lost is omitted. The header's `failedStandbys` has the new optional field `lossTime` for that.
Omitting every replacement before the claim would be wrong: a standby that was cut off first lacks it.

**Not covered.** A claim without a replica does not know the time of the loss, and keeps the 9 s. An owner that loses only standbys keeps the replacements of the 3 s before that.
The comparison with the owner's loss uses two nodes' wall clocks, as the 9 s do.

**Tests.** `TestMembersThatWereReplacedBeforeACrashAreNotRecorded`, and `TestRemovalIsUnavailableAtTheNextOwnerWhileAStandbyServesAReplacedMember` for the opposite case.
