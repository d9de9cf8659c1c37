# A request during a rejoin ended the session that still carried media

**Found by** an independent tester (a model) with a protocol client. After a `subscribe` or `update` between `rejoin` and `answer`, its audio fell from 50 packets a second to none.

**Cause.** Both requests gave the worker the new, unanswered session, which replaced the old one. Only the offer had a guard against that.

**Fix.** The owner keeps the description of the superseded session, and the one function that updates the worker uses it until the answer. Ignoring the requests
until then was rejected, since a mute must reach the session that forwards. That session keeps its subscription, because its changes of slots no longer reach the client.

**Cost.** None. **Test.** `TestRequestsDuringRejoinKeepTheSupersededSession`.
