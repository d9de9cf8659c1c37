# A client kept a lost roster, and dropped later messages

**Found by** an independent tester (a model).

**How it showed.** The store and an owner were lost before the standbys had a join. A client that had seen it was offline while another member got that ID. It kept the wrong member, and dropped the new one's message as a repetition.

**Cause.** A reset needed `MaxRosterVersion`, which no inherited member had. A reset into a dead connection was not repeated either.

**Fix.** The header stores each [fork of the room's history](../room-history.md), and the resume token names the history that its client has.

**Test.** `TestClientThatMissesTheReuseOfItsVersionsGetsAReset`, `TestRoomForksOnlyIfAHolderIsLostWithTheStore`.
