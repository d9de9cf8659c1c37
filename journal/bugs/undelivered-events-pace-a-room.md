# While the webhook receiver was down, a room was paced below its limit

**Found by** an independent tester (a model), in 2 of 2 runs. Up to half of 400 raised hands got `rate-limited`, with under 3,000 changes in the last 10 minutes.

**Cause.** The limit of 40,000 counted the whole log, which also keeps every undelivered change.

**Fix.** It counts the changes of the last 10 minutes.

**Cost.** During an outage of the receiver the log can grow by 40,000 changes in each 10 minutes, and not by 30,000.

**Test.** `TestUndeliveredEventsDoNotPaceUpdates`.
