# The repetition of a keyed request that had answered 404 could apply to a later member or meeting

**Found by** a review (a model). A `mute`, `promote`, `lock` or the like with an `Idempotency-Key` found no member. Its repetition, after a join, took effect.

**Cause.** Only `end` and `remove` stored a result without a roster change.

**Fix.** Every keyed command that finds no member stores that result for 10 minutes. That costs it one write.

**Still open.** A room that the store lacks has nowhere to keep a key, and its gateway answers without an owner: `TestRepetitionWithAKeySparesTheFirstMeetingOfARoom`. Nor does a `send-data` that answers 404 keep one.

**Test.** `TestRepetitionWithAKeyKeepsItsNotFound`.
