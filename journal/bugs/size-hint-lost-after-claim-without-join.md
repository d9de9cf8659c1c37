# A room that was claimed without a join ignored its next size hint

**Found by** an independent tester (a model). After a refused retry at a full gateway, or `POST remove` of a departed member, the next meeting reserved 1 participant for a hint of 60, and was admitted although no node had 60 free (5 of 5 runs).

**Cause.** Only the claim of a room ran its admission, and a claim for a server API request or a resume omits it. The empty room then stays open for 5 s. Two recent fixes made such claims common.

**Fix.** The owner records that the admission was omitted, and runs it for the first new join, whose `Attach` now carries the hint. If the room does not fit, the owner releases it, and the gateway places it again.
Admitting the request itself was rejected without building it: a removal has no hint, and must work in a full cluster.

**Cost.** One field in `Attach`; a gateway that is not upgraded sends no hint. A join that does not fit waits 0.5 s for the release, or up to 3 s after a removal.
If webhook events or an unconfirmed removal still need the owner then, the join gets `no-capacity` even if another node has capacity.

**Test.** `TestSizeHintAppliesToRoomClaimedWithoutJoin` in `internal/gateway`: all 6 cases fail without the fix. The tester's script passes in its 4 variants.
