# A restart of a node lost webhooks

**Found by** an independent tester (a model). With a healthy receiver, SIGTERM lost 5 of 11,280 events. With the receiver down, an ended
room's last events never arrived, and no gap in the versions showed it.

**Cause.** Events waited only in the owner's memory, under random IDs.

**Fix.** The room's header records the first undelivered version, and the log keeps every change from there. The next owner continues from it,
and derives the same `Webhook-Id`. An ended room keeps its owner and standbys until its events are delivered.
[Webhooks from the roster log](../webhook-delivery.md) has the other options. Its retries of an hour were not taken over: 5 minutes is the documented time, and keeps the log short.

**A wrong guess.** An empty room got no new standbys, so the third drain in a row had no target, and the events waited 56 s for the scan of the rooms.

| Fault of an ended room's owner while the receiver is down | Delay after the receiver's return, in virtual time |
|---|---|
| Kill, or drain | Under 250 ms |
| Hang, a crash of every node, or a drain of the only node | Up to 75 s, for the scan of the rooms |

**A regression, found by an independent tester (a model).** A drain to a node of 7f5a4ee lost 9 of 12 events at a slow receiver, since that node reads no cursor.
A drain now keeps a room for up to 5 s while its receiver is accepting events, which is as long as 7f5a4ee flushed. Test: `TestDrainDeliversToSlowReceiverBeforeItMovesTheRoom`.

**Cost.** One more header write when a room has been quiet for 5 s after an event. After a crash, the events of up to 5 s, or of one write, are repeated.
The header has a new optional field, which 7f5a4ee ignores.

**Tests.** `TestEventsOfEndedRoomSurviveItsOwner`, `TestEveryChangeIsDeliveredThroughRandomFaults` and `TestDrainRepeatsNoDeliveredEvent`.
The first version of the sender's test also covered order and retries, which moved to these and to `TestFailedEventIsDroppedAlone`.
