# The stored end of a meeting

**Problem.** A meeting's end was inferred from the reason of the log's last leave, and only by the next join. Independent testers (models) showed four results: an end after the last leave did nothing (60 of 60 rooms), reads listed an ended lock, returns missed the end, and a join that crossed an end with `revoke` stayed (46 to 51 of 60).

| Option | Verdict |
|---|---|
| A change without a member, with a roster version of its own | Rejected without a trial. Programs replay `changes` of `GET members` and order webhooks by version. They would meet an update of member 0, or a version without an event. |
| The last leave carries the end | An empty room has no leave. |
| A record among the revocations | It would keep every ended room in the store until it expires. |
| **`Header.EndVersion`: a write of its own, with no version** | Chosen. The room is empty at an end, so no client has to be told. |

The first join of every meeting carries a zero `Meeting` with its `StartVersion`, so any state in it resets. A meeting has ended if `EndVersion` exceeds that, or if the room has been empty for 2 minutes. The timeout is not stored, because an empty room has no owner to write it. One function decides for joins and reads.

`EndVersion` outlasts the next start, because it also voids return tokens. A timeout does not: two laptops that sleep for 5 minutes both return, although the first starts a new meeting.

An end of a large room takes several transactions. The header gets `EndVersion` only with the last leave, so a new owner that has half of them completes the end when the gateway repeats it.

A request ends the meeting at the version that its gateway has read. If that one is over, it only revokes, unless a member of the next has a revoked token: that join precedes the request in the only valid order.

**Cost.** About 30 bytes in a header. `POST end` in an empty room whose end is not stored now claims and releases it, where it was one read. With no node running it answers 503, not 404. After the change, 0 of 60 rooms kept their state, and 0 of 60 a revoked member.

**Limit.** A proxy can hold a `POST end` or `remove` back until the next meeting. No server can tell that from a new request, unless it has an `Idempotency-Key` or its admin token has expired.
