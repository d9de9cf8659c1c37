# A join that arrived after its confirmed cancellation was admitted

**Found by** a developer (a model), and shown with real processes: open a connection, cancel a request ID on another one, and then send that `join` on the first.
It added a member that nobody used, or replaced the identity's live member.

**Cause.** A cancellation that found no member left no record. In an absent room it reached no owner.

**Fix.** The owner stores such a cancellation for 10 minutes, as long as a leave stays in the log, and confirms after the commit. It is a `Removal` with a request ID, so it is replicated, restored and expired like a revocation.
A cancellation creates an absent room as its join would, with admission and the size hint. A room that has used no version is restored if it has such a record.
It also gets standbys: an independent tester (a model) showed that the record otherwise had one copy outside the store for 5 s.

| Rejected | Why |
|---|---|
| A list in the owner's memory | A takeover, or the release of an empty room after 5 s, loses it |
| Evicting the oldest record at the limit | That withdraws a confirmation |

**Cost.** One key for each such cancellation, and an empty room stays in the store for 10 more minutes. Beyond 64 for an identity or 1,024 for a room, the reply is `rate-limited`.
A full cluster answers `no-capacity` for an absent room. An owner of 7f5a4ee does not cancel, so its reply becomes `unavailable` instead of `left`.

**Tests.** `TestCancellationInAnEmptyRoomSurvivesLossOfItsOwnerAndTheStore`, `TestJoinAfterItsCancellationIsRefused`, `TestJoinAfterItsCancellationReplacesNoMember` and `TestCancellationsAreLimitedAndExpire` in `internal/gateway`.
