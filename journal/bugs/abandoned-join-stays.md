# A join that the application had given up left its member listed

**Found by** independent testers (models), with 400 ms of round trip and with lost replies.

| Symptom | Cause | Fix |
|---|---|---|
| After a connect timeout, others saw the member for 32 s | The SDK closed its socket, and a `leave` before `joined` was dropped | Both SDKs send `leave` behind the join, and the owner honours it |
| The same after Go's `Leave` with an ended context, as in the documented `defer` | The socket was closed before the leave was written | `Leave` writes it first, and the socket stays open for up to 3 s |
| A repeated join got `token-expired` although the first had committed | The gateway checked the expiry before anyone looked up the request ID | For 10 minutes it asks the owner whether that join exists |
| A second `Leave` returned nil without a leave | It returned the server's error, which was nil for any closed room | It returns nil only after the acknowledgement |

Passing the expired join to the owner with a flag was rejected: an owner of the previous release would ignore the flag, and admit it. Repeating the join in the background until it can leave
was rejected too, since that would replace the member of a later `Connect`.

**Cost.** Go's `Connect` and `Leave` can return up to 100 ms after their context ends. A client that reaches no gateway when it gives up still cannot tell the server, and its member times out.

**Tests.** `TestLeaveBeforeJoinedLeavesNoMember` and `TestRepeatedJoinOutlivesItsToken` in `internal/gateway`, `client/leave_test.go` and `test/web/abandoned-join.test.js`.
