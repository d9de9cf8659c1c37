# An end after the last leave ended nothing

**Found by** an independent tester (a model).

**Symptom.** The lock, the attributes and the promotions passed to the next meeting, in 60 of 60 rooms. `GET members` also listed an ended meeting's lock.

**Cause.** An end was inferred from the reason of the last leave, and only by the next join.

**Fix.** The header stores the end. Joins and reads evaluate it with one function. See [meeting-end.md](../meeting-end.md).

**Tests.** `TestEndClearsTheMeetingWheneverTheLastMemberLeaves`, `TestListedStateLastsAsLongAsTheMeeting`, `TestEndOfAnEmptyRoomVoidsReturnTokens`.
