# A mute answered 404 for an identity that was in the room

**Found by** an independent tester (a model): 29 and 20 of 60 mutes that overlapped a second join of the identity.

**Cause.** The gateway resolved the identity to a member ID, and the owner looked up only that ID. `GET quality` had the same bug.

**Fix.** The owner applies both to the identity's present member. It answers 404 only after a write, which commits the leave and proves that it still owns the room.

**Cost.** One store write when the member leaves during the request.

**Test.** `TestRequestFollowsIdentityThatJoinsAgain` in `internal/gateway`.
