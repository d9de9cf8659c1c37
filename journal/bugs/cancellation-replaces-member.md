# The cancellation of a timed-out connect removed the member of the next one

**Found by** an independent tester (a model). On an uplink of 300 kbps, a `Connect` timed out in an outage, and the application connected again. The new member was replaced and removed in 10 of 10 runs.

**Cause.** [An earlier fix](join-abandoned-between-attempts.md) cancelled a join by repeating it with a `leave` behind it. That connection opened after the new member had joined, so its join counted as the later one.

**Fix.** A `leave` with the join's token and request ID is a first message of its own. It removes only that request's member. A flag on `join` was rejected: a gateway of 7f5a4ee would ignore the flag and admit the join.

**Cost.** A new use of `leave`. A gateway or owner of 7f5a4ee refuses it, and the member then times out after 30 s.

**Tests.** The three in `internal/gateway/cancellation_test.go`, `TestConnectThatEndsBetweenAttemptsSendsLeave` and `test/web/abandoned-join.test.js`.
