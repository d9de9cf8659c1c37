# A page that closed as its first connection opened stayed listed for 30 s

**Found by** an independent tester (a model), as a regression of the join in the upgrade request.

**Cause.** The gateway had the join, and the page had no open socket for a leave. A page that unloads cannot open another.

**Fix.** The cancellation goes as an HTTP beacon; see [last-requests.md](../last-requests.md).

**Test.** "a page that unloads before its first connection opens cancels the early join" in `test/web/membership.test.js`.
