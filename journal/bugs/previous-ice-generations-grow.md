# A session's previous ICE generations grew without bound

**Found by** a review (a model), by reading.

**Symptom.** A client that answers each offer and acknowledges no nomination added a generation with each ICE restart, and each replication carried all of them.

**Cause.** Only a nomination removed generations.

**Fix.** A session keeps four: the one nominated last, the one checked last, and the newest others.

**Test.** `TestRestartsWithoutANominationKeepFewGenerations`.
