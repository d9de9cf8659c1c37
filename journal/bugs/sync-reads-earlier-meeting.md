# The next meeting read the previous one's roster

**Found by** an independent tester (a model).

**Symptom.** A `sync` with a low version returned the names and attributes of an ended meeting.

**Cause.** A replay was bounded only by the member's admission from the waiting room.

**Fix.** A client below its member's join gets a snapshot.

**Tests.** `TestSyncReturnsNoChangeFromBeforeTheJoin`.
