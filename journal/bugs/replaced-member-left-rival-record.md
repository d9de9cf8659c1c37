# A join from a second device made removals succeed beside a cut-off owner

**Found by** an independent tester (a model), with real processes, in 3 of 3 runs. The owner's zone was cut off with two members, and one of their identities joined again on the other side.
Its removal answered 200. After 30 s the other's answered 404 and the end 200, while both first devices still exchanged audio.

| Cause | Fix |
|---|---|
| [An earlier fix](rival-record-too-wide.md) took a replacement for proof that the old client had stopped | That part is undone: a replaced member stays in the record |
| A removal or mute checked only the present member's ID | It checks every ID of that identity in the record |

The tester's script now gets 503 three times.

**Cost.** A reload and a second device look the same to the new owner. So two members who reload during a host's crash count as vanished, and an end answers 503 until that node or gateway returns, or for 24 hours.

**Tests.** `TestRemovalIsUnavailableWhileThePreviousOwnerServesAReplacedMember`. `TestEndIsConfirmedOnceOfflineMembersHaveJoinedAgain` required the answer that is wrong here;
`TestEndIsConfirmedAfterTheOnlyMissingMemberHasJoinedAgain` keeps the case that can be proven, and `TestEndIsConfirmedAfterSeveralMissingMembersHaveJoinedAgain` is the expected failure for the cost.
