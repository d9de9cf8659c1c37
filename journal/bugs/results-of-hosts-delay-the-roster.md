# Refusals of hosts and of keyed requests delayed a room's joins and leaves

**Found by** the author of the limit for guests, who left these out.

**Symptom.** With 60 hosts that each sent five refused commands a second, or 333 refused keyed requests a second, and commits of up to 600 ms, no join, leave or removal was confirmed within 2.4 s.

**Cause.** Stored results precede the changes in a transaction, which holds 61. Only the refusals of guests were limited.

**Fix.** Every request that ends in a stored result first passes `admitResult`. Guests, hosts and the server API each have a rate, and a bound on the results that await their commit. That replaces the guests' check of the whole backlog, which another class could fill.

Committing results after the changes was rejected: the result of an `end` or `remove` must commit with its effect, or a repetition applies to a later meeting.

**Cost.** Beyond 40 results at once, or 50 a second after a burst of 400, a keyed request gets 429 instead of 404. That includes a keyed `remove` of a former member, which then revokes nothing until it is repeated. Accepted requests still have no limit for the room.

**Tests.** `refusal_limit_test.go` in `internal/sfu/moderation`.
