# Webhook events were dropped after 5 minutes, or at their first error

**Found by** an independent tester (a model).

**How it showed.** An outage of the receiver of over 5 minutes lost events. An event that had waited that long behind a slow receiver was dropped at one 503.

**Cause.** The retry period was 5 minutes, and ran from the time at which the event was queued.

**Fix.** An event is dropped only if it is an hour old and every attempt of its room has failed for an hour. Retries must end, or a dead receiver would fill the store and stop joins. The cost is that an event which always gets a 500 holds its room's later ones for an hour, and that an ended room keeps its owner for as long.

**Test.** `TestEventsAreDroppedOnlyAfterTheRetryPeriod`, `TestEventBehindABacklogIsRetried`.
