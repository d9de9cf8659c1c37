# A rejoin stays open after the owner's clock has stopped (open)

**Found by** an independent tester (a model), with real processes. After every process had been suspended for 5.85 s with its monotonic clock stopped, a Go client's rejoin stayed open although audio played.

**Cause.** The watchdog takes a beacon's delay from the node's clock, relative to the fastest beacon of that SSRC. The stopped time looks like a queue, so the watermarks stay 5.85 s old.
In virtual time the client restarts ICE each second, and asks for a new session 10 s after the node continues, which resets that reference. A takeover changes the SSRC, so it needs an owner that keeps its room. The JavaScript watchdog is the same state machine.

**Why it is open.** Resetting the reference at an ICE restart would hide a real queue of that length, in which the client must keep rejoining. The beacon has nothing that tells the two apart, and its format is fixed. No fix was tried.

**Test.** `TestRejoinEndsWhenASuspendedOwnerContinues`, an expected failure.
