# Clock corrections were ignored, and hosts' clocks were subtracted

**Found by** a tester (a model) who stepped the clock by 6 minutes.

**Symptom.** A token that had expired 5 minutes earlier joined, and a fresh one was refused. With 15 minutes of skew, an empty room was deleted early.

**Cause.** Every process read the wall clock once, at its start, and added monotonic time. The retention of the log and of empty rooms subtracted a time that another host had written.
It also counted from a change's staging, so a change that waited out a store outage of 10 minutes left the log right after its commit.

**Fix.** [The earlier entry](../clocks.md) compares the options.

| Decision | Depends on |
|---|---|
| Token expiry, and the times of events and takeovers | The host's wall clock, read in each pass of the loop |
| When a change leaves the log | The room's own clock in its header. Each owner continues it with monotonic time, and stops it while the store delays a commit. |
| When an empty room is deleted | How long the scanning node has seen the same header |

The control plane's random fault schedules also run with skews and steps of up to an hour, drawn from a separate random stream so that each seed keeps its other faults.
`steadycall search` has no clock fault, because that needs a new scenario action.

**Cost.** Changes stay in the log longer where a room is often without an owner. An empty room stays up to a minute longer, or another ten if the node that scans it restarts.

**Tests.** `clock_test.go` in `internal/gateway`, `internal/cluster/roster` and `internal/sfu/control`, and `TestRunnerFollowsStepsOfTheWallClock`.
