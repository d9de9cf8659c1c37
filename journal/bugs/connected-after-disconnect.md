# The state became `connected` after `connect` had been rejected

**Found by** an independent tester (a model), as a lead.

**How it showed.** `disconnect()` in the first `participantConnected` listener rejected `connect`, and the room then reported `connected`.

**Cause.** Those listeners run while the join is handled, before the state changes, and that change did not check for a leave.

**Fix.** A room that is leaving goes from `connecting` to `disconnected`, as after any other `disconnect()` during `connect`.

**Test.** `test/web/room-reports.test.js`; it failed before the fix.

**Cost.** That case no longer emits `disconnected`, like every other rejected `connect`.
