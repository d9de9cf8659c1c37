# The end of a room was confirmed while a cut-off standby served the call

**Found by** an independent tester (a model), with real processes. `POST end` within 2 s of a zone partition answered 200, and the whole call continued on the standby.
A removal that had answered 503 answered 404 when it was repeated, while the member was still heard.

| Cause | Fix |
|---|---|
| An owner inferred a rival only from its members' sessions, which the end deletes | It remembers each failed standby that had a path to a client. While that standby and a gateway are unreachable, it confirms only if such a client still sends its media here. That evidence, 4.5 s after the loss, ends the doubt for good. |
| The gateway answered 404 from the store alone | After a removal or an end, it asks the room's owner first. The owner keeps an empty room while it cannot confirm, for 10 minutes after the latest request. |
| In a room without media, the doubt about a lost majority lasted as long as the memory of an exited gateway (a tester's lead) | It also ends when the lost nodes answer again |

**Cost.** An end within 4.5 s of the failure of a standby and a gateway takes effect, but answers 503 until one of them returns. The 404 of a repeated request costs a store write.

[A later fix](rival-forgotten.md) keeps the doubt in the header, for the next owner.

**Tests.** `lost_standby_test.go` in `internal/sfu/control`.
