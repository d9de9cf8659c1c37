# Joins were refused beside an empty node that had paused once

**Found by** a review (a model).

**How it showed.** In a nearly full cluster of two zones, existing rooms refused members for two minutes.

**Cause.** No call moved to an unreliable node, and it could not be the first standby of its own zone's rooms.

**Fix.** After 5 s of refusals without another destination, the room moves there.

**Test.** `TestExistingRoomsAdmitMembersBesideAPausedNodeOfAnOwnersZone`.
