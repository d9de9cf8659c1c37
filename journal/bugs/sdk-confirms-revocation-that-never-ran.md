# The SDKs confirmed an end with revoke that never ran

**Found by** an independent tester (a model).

**Symptom.** Another host ended the meeting first, and an earlier token still joined.

**Cause.** Any leave with `room-ended` counted as the result of a pending `end`.

**Fix.** The sender's leave has `commandSequence`, which a revoking end needs. The later steps of a large end now name their command too.

**Tests.** `TestOnlyItsOwnLeaveConfirmsARevokingEnd`, `TestLeaveNamesOnlyItsMembersOwnEnd`, `test/web/commands.test.js`.
