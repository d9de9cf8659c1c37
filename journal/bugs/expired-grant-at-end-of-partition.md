# A standby with an expired grant took rooms when a partition healed

**Found by** an independent tester (a model), with real processes. One zone of three was cut off while its standbys' rooms had no media.

| Symptom | Cause | Fix |
|---|---|---|
| After 12 s, callers rejoined in 8 of 9 runs | The standby took over as soon as the store answered, while its connection to the live owner was in backoff | It waits 3 s more, and for as long as a witness reaches the owner |
| A removed member resumed and sent a message, in 4 of 9 | The old replica answered resumes before the claim | After such a takeover every attachment waits for the claim |
| After 3.3 s, `dataGap` in 5 of 7 runs, with lost and repeated messages | The owner kept replicating to a fenced standby. Its backlog raised the standby's serial above `fencedSerial`, so it delivered without the later echoes. | The owner sends a fenced standby nothing until it answers |

Afterwards the tester's scripts gave no takeover in 3 runs, and no gap in 28 partitions.

**Cost.** A room without media whose owner failed during a store outage can recover 3 s later. If the store returns over 3 s before the links between nodes, the standby still takes the room; the last two fixes cover that.

**Tests.** `expired_grant_test.go` in `internal/sfu/control` has one for each row.
