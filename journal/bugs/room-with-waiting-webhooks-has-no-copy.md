# An ended room with waiting webhooks has no copy after all nodes restart (open)

**Found by** an independent tester (a model).

**How it showed.** At 00136a3, the webhook receiver was down, all nodes restarted together, and the store was then wiped. Ended rooms lost their revocations and events in 3 of 3 runs, and in 0 of 2 with a working receiver.

**Cause.** Such a room's header still names an owner, so no node loaded it. By the code, [the fix for unreleased rooms](unreleased-room-has-no-revocation-copy.md) now loads those with revocations. The script has not run since.

No fix was tried, and no test shows it.
