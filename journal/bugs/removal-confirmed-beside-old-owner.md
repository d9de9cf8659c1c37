# A removal was confirmed while the cut-off previous owner served the member

**Found by** an independent tester (a model), with real processes. The owner's zone was cut off together with the members, and a standby took over. `remove`, `mute` and `end` answered 200, and the call went on at the old owner.
In a second case an owner took its clients back from a standby, and a repeated removal then answered 404, although the removed members had stayed there.

**Cause.** The new owner waited 3 s, but an owner has no lease on media. Taking the clients back started a new term, without the lost standbys.

**Fix.** One rule, kept in [the header's record](rival-forgotten.md): a holder that was lost with a gateway may serve each member with media that has neither arrived at this owner nor asked to leave.
The record lists those members. Arriving means sending media here. Against a standby it also needs signalling here: in a sweep, a client that was not told of its removal got a new session from the standby.

**Cost.** For 1.5 s after a claim, a removal or end waits for its clients' media. [A later fix](rival-record-too-wide.md) has the cost after the crash of a host.

**Tests.** `TestRemovalIsUnavailableWhileThePreviousOwnerServesTheMember`, `TestRepeatedRemovalIsUnavailableAfterTheOwnerHasTakenTheOthersBack`, `TestEndIsUnavailableWhileAClientCanReturnToARival`
and `TestEndIsConfirmedOnceEveryClientHasLeftACrashedHost` in `internal/sfu/control`.
