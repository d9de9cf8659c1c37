# A replayed data message came after its sender's leave, and had no sender

**Found by** two independent testers (models).

**Symptom.** After a signalling outage, `dataReceived` had no `participant` for members who had left meanwhile. A message sent just before a leave could also follow the leave event.

**Cause.** A resume sent all roster changes before any message, and a message named its sender only by ID. The owner committed a leave while a message still waited for a standby.

**Fix.** A message carries its sender's identity and name. A resume puts each member's messages before its leave, and a requested leave waits for them.
One strict order for both was rejected: a mute or a removal would wait behind a slow reader's backlog.

**Cost.** Two fields in each message. A receiver that is over 16 KiB behind may get the leave first.

**Test.** `TestReplayedMessageNamesItsSenderAndPrecedesTheLeave` and `TestLeaveWaitsForTheMembersAcceptedMessages` in `internal/sfu/control`; `test/web/data.test.js`.
