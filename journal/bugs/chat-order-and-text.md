# The chat showed different orders, confused senders and changed text

**Found by** independent testers (models).

**Symptom.** Messages that crossed appeared in a different order for each sender. Two members with one name read as one, and a member named "You" as the reader.
Text was cut at 4,000 characters and lost its line breaks. Without the right to send, the field was disabled with no reason.

**Cause.** The page put an own message where it was typed, showed only the name, and used a single-line field with a length limit.

**Fix.** An own message stays below the others until its echo, which has its position in the room's order. A name that could mean someone else gets the member's identity, on earlier messages too.
The field takes several lines. A message over 32 KiB returns to it with an error. Showing every identity was rejected, since many are opaque IDs.

**Cost.** Members whose names collide see each other's identities, which the roster already gives every client.

**Test.** `test/browser/chat.test.js`.
