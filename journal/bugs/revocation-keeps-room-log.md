# One revocation kept a room's log for 30 days

**Found by** a review (a model).

**Symptom.** An hour after its end, a room of six had 36 keys and 16 KB, where 0.45 KB are needed. About 17,000 such meetings a day would fill the store, with no alert. Each new removal also sent the standbys all earlier ones.

**Cause.** A room with a revocation was never deleted, and only an owner prunes a log. With webhooks on, the nodes' archived copies kept it too.

**Fix.** After 10 minutes the scan deletes everything but the header and the revocations. A delta has only the new removals. `StoreNearlyFull` fires at 6 GiB.

**Tests.** `TestEndedRoomWithRevocationKeepsNoRosterBeyondRetention`, `TestDeltaHasOnlyTheNewRemovals`, and the case "store near its quota" of `test/alerts.test.yaml`.
