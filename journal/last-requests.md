# The order of a client's last requests

**Problem.** Four bugs had one cause: a leave needed an open connection, and could pass the commands before it. A gateway reads the room before it forwards a command, and forwards a leave at once. The SDKs held a leave only for an `end`, and not at all if they had to stop. So `remove` followed by a leave could be lost too.

**Rule.** Messages take effect first, then commands, then the leave. A client that can wait sends each after the answers to the earlier ones. One that cannot sends a single `leave` with its resume token and its unanswered commands, and the owner keeps the order. That message needs no connection, so it can be an HTTP beacon.

| Option | Result |
|---|---|
| The gateway holds a leave behind its connection's commands | Not built. It needs an open socket, which Firefox lacks at `pagehide`, and must outlive the connection anyway. |
| The gateway plays a client: it resumes, sends the commands and leaves | Not built. It reuses the checks of a resume, but costs three commits in turn and displaces a connection whose messages are in flight. |
| Always send a beacon | Rejected. It travels on another TCP connection, and could overtake the last messages. |
| **One request to the owner, on the open connection or else as a beacon** | Chosen. The Firefox test sees the leave after about 150 ms, against 30 s. |

The owner checks the token as for a resume, so a superseded one or one from before a restore does nothing. A command that has also arrived by itself is a repetition.

**Cost.** An ordinary leave waits for earlier commands, which is up to 3 s for a restriction that is not enforced. The beacon goes to the first gateway and to the latest, and needs `connect-src` to permit one. Messages that the SDK has not yet sent, or has sent on Firefox's closed socket, are still lost at an unload.

**Tests.** `last_commands_test.go` in `internal/sfu/moderation`, `commands_test.go` in `internal/sdk`, `test/web/membership.test.js` and `test/browser/firefox-navigation.test.js`.
