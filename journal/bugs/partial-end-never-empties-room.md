# `POST end` answered 200 for a room that was never empty

**Found by** an independent tester (a model), who killed the owner of 300 members between two batches of leaves while others joined. In 2 of 2 runs a new member stayed, and no `room-ended` webhook came.

**Cause.** A regression of [the fix for repeated requests](admin-request-applied-twice.md). The repetition skipped every member who joined after the first `room-ended` leave, even if the room was still occupied then.

**Fix.** The repetition has no effect if the log shows that the room was empty at or after that leave. Otherwise it removes every member.
A check for remaining earlier members was rejected without building it: they can all have been replaced, and the room is then still never empty.

**Cost.** A member who joins a partly ended room is removed with it.

**Test.** `TestRepeatedEndEmptiesRoomAfterJoinBetweenBatches` in `internal/gateway` fails without the fix. The tester's script passes for a kill and a pause.
