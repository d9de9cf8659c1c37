# The repetition of a keyed request that had answered 404 could apply to a later member or meeting

**Found by** a review (a model). A `mute`, `promote`, `lock` or the like with an `Idempotency-Key` found no member. Its repetition, after a join, took effect.

**Cause.** Only `end` and `remove` stored a result without a roster change.

**Fix.** Every keyed command that finds no member stores that result for 10 minutes. That costs it one write.

A room that the store lacked, and `send-data`, were [fixed later](refusal-forgotten.md).

**Test.** `TestRepetitionWithAKeyKeepsItsNotFound`.
