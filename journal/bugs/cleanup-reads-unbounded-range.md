# A step of the cleanup read any number of rooms at once

**Found by** a review (a model), by reading.

**Symptom.** With 60,000 revoked rooms in a node's share, each step read 5,000 headers in one transaction, and decoded them in one callback, at about 10 µs each. A read that outlasts its deadline also makes the process select another store member, and that range would never be cleaned.

**Cause.** A step was a twelfth of the share, and a room with a revocation stays for 30 days.

**Fix.** `roster.RoomLister` reads pages of about 500 keys, sized by the density of the previous one.

**Test.** `TestScanOfManyRevokedRoomsReadsBoundedPages`.
