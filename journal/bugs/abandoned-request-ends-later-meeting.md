# An abandoned `POST end` ended a later meeting

**Found by** an independent tester (a model), in 7 of 8 runs; commit 7f5a4ee has it too. A gateway was paused for 20 s. `POST end` to it timed out, the repetition at another gateway got 200, and a new meeting began. The gateway continued, ended that meeting, and logged `succeeded=false`.

**Cause.** The handler stopped waiting when its context was cancelled, but the operation ran regardless. Its roster read came after the pause, so the node could not match it with the earlier end. `remove`, `mute` and `drain` share the path.

**Fix.** The gateway checks the connection when the operation starts on the loop, and again after the roster read. A request that passes has a roster version and a time from before the client's close, so the node treats it and a later repetition as concurrent.
From then on it runs to its end, since a new owner may have to complete a partly committed end. The handler waits for the outcome, and logs it with the error.

The check polls the socket. The request's context alone does not suffice: net/http cancels it from another goroutine, which races with a drain, and never while a body such as `{}` is unread.
The first fix ignored that context, and a reviewer (a model) showed that aiohttp, which sends TLS `close_notify` and delays its FIN, still ended 20 of 20 later meetings. Both are now checked. With such a client, a drain or a request with a body can still start.

**Cost.** Up to two `poll` calls a request. A client that does not wait for the reply, or half-closes its connection, can no longer expect an effect.
A close that does not reach the gateway, as behind some proxies, stops nothing: such a request cannot be told from a new one without a deadline in the API.

**Tests.** `TestPostDoesNotStartWithACancelledContextOnAnOpenSocket`, `TestPostStartsOnlyWhileItsClientIsConnected` and `TestPostAbandonedDuringItsRosterReadDoesNotAffectALaterMeeting` in `internal/admin`.
