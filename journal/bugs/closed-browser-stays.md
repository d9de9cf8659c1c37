# A closed browser stayed in the roster while its room kept moving

**Found by** a tester (a model) who drained the nodes in turn.

**Symptom.** The member was still listed after 120 s, and at each drain the others were told that a sender was missing, and rejoined.

**Cause.** Each new owner restarted the timeout of 30 s, and awaited the media of every member with a microphone.

**Fix.** The owner replicates how much of the timeout has passed, and whether a gateway saw the member's connection close. A member who has closed the connection and sends no media is not awaited until it resumes.
Not awaiting every silent member was rejected: one whose link is out may speak before the owner hears of its return, and such a client cannot close its connection.

**Cost.** One more replicated field each second for an absent member. A recovery without a standby still restarts the timeout.

**Test.** `TestClosedClientTimesOutAndIsNotAwaitedWhileRoomMoves` in `internal/sfu/control`.
