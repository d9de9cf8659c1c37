# The SDKs accepted data messages that could not arrive

**Found by** independent testers (models).

**Symptom.** Go's `SendData` accepted text that was cut inside a character; it was lost, and the next messages waited 6 s. In JavaScript, IDs or identities in `to` resolved and reached nobody, and a numeric `topic`,
or a message sent during `connect` without the right, never settled. Go's pacing let heavily escaped text exceed the gateway's rate.

**Cause.** The SDKs checked and measured the text before its encoding, and did not check the other arguments. The server's refusal names no message.

**Fix.** Both refuse at once, with the cause, what the server would refuse or alter. JavaScript rejects its queue when `joined` shows that the right is missing. Go paces every request by its encoded size.
Replacing invalid bytes was rejected, because it changes the user's text.

**Cost.** Invalid UTF-8 and half of a surrogate pair are errors, where short texts used to arrive with replacement characters.

**Test.** `TestSendDataRefusesWhatCannotArriveIntact` and `TestDataIsPacedByItsEncodedSize` in `internal/sdk`; `test/web/data.test.js`.
