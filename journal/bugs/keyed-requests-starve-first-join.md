# Keyed requests to an empty room blocked its first join from another region

**Found by** an independent tester (a model), as a regression of [the placement by the first member](key-places-next-meeting.md).

**Symptom.** While a backend sent five keyed requests a second to an empty room, a join from another region was never answered.

**Cause.** The owner released the room for the join. The backend's next request claimed it again before the join's gateway did, and each new owner released it again. A full node had the same loop.

**Fix.** A join causes at most one release. The gateway marks an `Attach` that an earlier owner has had, and the node admits or refuses that one itself.

Making the join win the claim was rejected. It needs a reservation in the header or at every gateway, and a claim that is already in flight would still need this bound.

**Cost.** A room whose backend wins the race starts in the backend's region, until it moves towards its members.

**Test.** `TestKeyedRequestsToAnEmptyRoomDoNotBlockItsFirstJoin` in `internal/sfu/control`. The case of the full node has no test.
