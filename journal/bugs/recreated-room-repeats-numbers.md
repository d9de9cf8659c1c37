# A room that was used again repeated its epochs, versions and member IDs

**Found by** independent testers (models). A webhook receiver that ordered by version took a live room for ended. A node that woke after 11 minutes had a higher epoch than the new owner,
drew the gateways to itself, and answered the new member 1 with the old member 1's leave.

**Cause.** A deletion removed the only record of the room's numbers.

**Fix.** A deletion raises a floor for the room's bucket in the same transaction, and a new room continues above it. The floor also tells a deletion from a loss, which took a comparison
of two hosts' clocks, and it orders creation times under skew. A leave answers only the request ID that it belongs to.

| Option | Verdict |
|---|---|
| Keep every header | Rejected: the store would grow with each name ever used. |
| One floor for all rooms | Rejected: one room that keeps failing over would use up everyone's epochs, which ICE priorities bound. |
| Add the creation time to grants and events | Rejected: existing receivers order by version alone, and clocks differ. |

**Cost.** Up to 4,096 small keys, and three more keys in each read of a header. A new room need not start at version 1.

**Tests.** `TestRecreatedRoomContinuesItsNumbers` and `TestOwnerOfDeletedRoomDisturbsNoLaterCall`. `TestStoreReturnsToItsInitialSize` counts the floors, and
`TestResumeTokenOfDeletedRoomOpensNoNewerMember` deletes them to get its repeated ID.
