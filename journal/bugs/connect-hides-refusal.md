# Go's `Connect` reported a closed connection in place of `no-capacity`

**Found by** an independent tester (a model), whose `Connect` timed out in a full cluster.

**Cause.** The gateway closes the connection after its refusal. If both reached the client before its loop ran, the closure replaced the refusal as the cause of the last attempt.

**Fix.** The dialer reports no error for a connection that the client has closed. It costs nothing.

**Test.** `TestCloseAfterRefusalReportsNoError` in `internal/sdk/wsdialer`.
