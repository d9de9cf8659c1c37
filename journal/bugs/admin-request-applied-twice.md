# One `POST end` also ended the next meeting

**Found by** an independent tester (a model), who drained a standby and then the owner: 2 of 2 ends removed a member of the next meeting, and 2 of 2 mutes undid a committed unmute. The caller saw one 200.

**Cause.** A gateway repeats an unanswered request to each new owner, and after a connection reset. The reply can follow the commit by 3 s. The owner applied each repetition to the roster as it then was.

**Fix.** The request carries the roster version that the gateway read. The owner searches the log after that version for the request's effect: a `room-ended` leave, or a mute of those sources of that identity.
It then only confirms the mute. An end removes only the members that joined before that leave, since over 63 leaves take several transactions. A removal was already bounded by its time and member ID, and now has a test for it.

| Rejected, without building it | Why |
|---|---|
| End only the members that the gateway read | A member that reloads its page meanwhile would stay |
| Store a request ID | It needs a new stored field, and the version already bounds the search |

**Cost.** One field in the cluster's request. A request can match the change of a concurrent one, which commits while both are in progress, so two overlapping mutes can share one roster change.
A gateway or owner that is not upgraded behaves as before. A caller's own repetition after a 503 is a new request.

**Tests.** `TestRepeatedRequestDoesNotRemoveLaterMember`, `TestRepeatedMuteDoesNotUndoUnmute` and `TestRepeatedEndCompletesPartialCommit` in `internal/gateway`. The first two fail without the fix. The tester's script passes for a drain, a kill and a mute.
