# A rejoin stays open after the owner's clock has stopped (open)

**Found by** an independent tester (a model), with real processes. After every process had been suspended for 5.85 s with its monotonic clock stopped, a Go client's rejoin stayed open although audio played.

**Cause.** The watchdog takes a beacon's delay from the node's clock, relative to the fastest beacon of that SSRC. The stopped time looks like a queue, so the watermarks stay 5.85 s old.
In virtual time the client restarts ICE each second, and asks for a new session 10 s after the node continues, which resets that reference. A takeover changes the SSRC, so it needs an owner that keeps its room. The JavaScript watchdog is the same state machine.

**Why it is open.** Resetting the reference at an ICE restart would hide a real queue of that length, in which the client must keep rejoining. The beacon has nothing that tells the two apart, and its format is fixed.

**Failed attempt.** The Go watchdog reset the reference only after an offer, and only for a delay that rose by 900 ms between two beacons and then stayed within 50 ms for 1 s.
That passed this bug's test and every shared vector. On real processes, a listener's media path then gained 1.2 s of delay, and all nodes were paused 6 s later.
Its rejoin had ended, and it was told of the failure after 1.9 s, which breaks promise 3 (2 of 2 runs). Without the change its rejoin stayed open (1 run).

A path that gains 5.8 s gives the watchdog the same calls as the test does, so no sound fix passes the test without a further input.
Two candidates were not built: the client's own round trip on the media path, and a beacon clock that counts suspended time.

**Test.** `TestRejoinEndsWhenASuspendedOwnerContinues`, an expected failure.
