# Go's `EndRoom` returned `ErrClosed` for a successful end

**Found by** an independent tester (a model), as a regression of [the held leave](leave-overtakes-end.md).

**Cause.** The sender's own leave confirms an end. A client that was leaving took any own leave for the acknowledgement of its request, and closed without that cause, in two code paths.

**Fix.** One function handles the own leave, and decides the commands' outcome from its cause before it closes.

**Test.** `TestEndSucceedsWhileALeaveWaits` in `internal/sdk`.
