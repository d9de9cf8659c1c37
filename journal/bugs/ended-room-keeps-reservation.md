# An ended room kept its reservation while its webhooks waited

**Found by** an independent tester (a model). With the webhook receiver down, two ended rooms with a size hint of 300 made an empty cluster refuse a join for 108 s.

**Cause.** Only the release of an empty room ended its reservation early, and the release waits for the room's events.

**Fix.** The reservation ends when the room would have been released.

**Cost.** None.

**Test.** `TestEndedRoomKeepsNoReservationWhileItsWebhooksWait`.
