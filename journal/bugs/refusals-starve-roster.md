# Refused commands stopped every join, leave and removal of their room

**Found by** an independent tester (a model), as a regression of [stored refusals](refusal-forgotten.md).

**Symptom.** With 290 viewers that each sent one forbidden command a second, and 100 ms between the store's zones, no join, leave or removal was confirmed within 20 s.

**Cause.** Each refusal staged a record, with no limit for the room, and no change commits while a record is left over from a transaction. A transaction also ended at a repeated key, so one sender sufficed with a slow store.

**Fix.**
- Members without the host right share one limit of stored refusals: 5 a second, and at most half of a transaction. Beyond it the answer is `rate-limited`, which is no outcome.
- An answer that stores nothing (`rate-limited`, `unavailable`, a repeated refusal) causes no write.
- A transaction takes several records with one key, and writes the last.
- Expired records are deleted also in transactions that write others. Constant refusals would have prevented that.

Answering `forbidden` beyond the limit without storing it was rejected: a repetition could succeed after a promotion. Letting changes pass the records would have left the writes unbounded.

**Cost.** Beyond the limit a client sees `forbidden` only in the error's message. Each command still costs its gateway a read. Refusals of hosts and of keyed requests got [their limits](results-of-hosts-delay-the-roster.md) later.

**Tests.** `refusal_limit_test.go` in `internal/sfu/moderation`.
