# A start failed with `no-recorder`, and the room was recorded

**Found by** an independent tester (a model).

**Symptom.** The recorder's gateway crashed while its join waited for the store. The start got 409, and the recorder repeated its join and recorded.

**Cause.** The start waited for the recorder's connection, but its join had already committed.

**Fix.** The start is staged with that join, so both take effect or neither.

**Tests.** `TestStartSucceedsOnceARecorderHasJoinedAlthoughItIsNotConnected` in `internal/sfu/moderation`.
