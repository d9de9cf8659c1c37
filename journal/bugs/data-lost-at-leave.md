# A leave lost the member's last data messages without an error

**Found by** two independent testers (models), and by reading the documents.

**Symptom.** Near a takeover, Go's `SendData` and `Leave` returned nil for messages that never arrived. JavaScript's `disconnect()` discarded its queue, and the page said nothing.

**Cause.** The leave was sent once the messages were written. It could reach a new owner, and commit, before their repeats.

**Fix.** Both SDKs send the leave after the last echo. Go reports what is left in `DataUnconfirmed`, and `Leave` then fails. The 3 s of `disconnect()` start again with each echo.
A page that unloads cannot wait, so there the leave is sent at once. The page lists unacknowledged messages on its last screen. The owner commits a leave only after the member's accepted messages are delivered.

A sequence number in `leave`, for the owner to wait for, was rejected: an earlier server would ignore it, and a lost acknowledgement would leave the outcome unknown.

**Cost.** A leave after a message takes one more round trip.

**Test.** `TestLeaveFollowsTheEchoFromANewOwner` in `internal/sdk`; `TestLeaveFailsIfADataMessageWasNotAcknowledged` in `client`; `test/web/data.test.js`; `test/browser/chat.test.js`.
