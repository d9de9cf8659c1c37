# A keyed request for an absent room decided the region of its next meeting

**Found by** an independent tester (a model), as a regression of [stored refusals](refusal-forgotten.md).

**Symptom.** After a keyed `POST end` had answered 404, a first member who joined from another region within 5 s got an owner in the backend's region.

**Cause.** The request claims the room to store its key. The node keeps an empty room for 5 s, and checked only its capacity at the first join.

**Fix.** A node that has claimed an empty room without a join releases it at a first join from another region, and the gateway places it as usual. Releasing it right after the reply would have left a race with the join.

**Cost.** Such a join waits for the release and a new claim, and until the room is 500 ms old. A room with unsent webhook events or a waiting restriction stays where it is.

**Test.** `TestRoomThatStoresAKeyStartsInItsFirstMembersRegion` in `internal/sfu/control`.
