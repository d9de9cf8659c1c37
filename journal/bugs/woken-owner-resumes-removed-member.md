# An owner that woke from a long pause resumed a removed member

**Found by** an independent tester (a model): `joined` in 8 of 8 trials after a pause of 5.5 s, through a gateway that had missed the takeover.

**Cause.** Only a late reply of a live standby made a resume wait for a write. After 5 s the standbys had closed their connections, and so were not live.
Every other sign of a takeover, and the age of the last proof, is measured on the running clock, which had stood still.

**Fix.** After a stall of over 600 ms, a resume needs a header write that was staged after it, until those signs have had 2 to 2.3 s to appear. The answer that a join was never accepted waits likewise.
Counting failed standbys as late was rejected: it would stop resumes after every standby's crash while the store is down, and would miss a room without standbys.

**Cost.** One write for each resume in that period. While the store is down, such a resume waits until the period ends.

**Test.** `TestOwnerThatWakesToClosedConnectionsConfirmsNoResumeOfRemovedMember`.
