# A resume in a restored room needed the store

**Found by** an independent tester (a model). Until a restored room's next change, each resume got a false `reset`, and none succeeded during a store outage.

**Cause.** The range of skipped versions includes its end, which is the version at which the room continues. A client at that version counted as having another history.

**Fix.** That check excludes the end: a floor has a margin, so no lost history reached it. Shortening the stored range was rejected, since the log's loader relies on its end. It costs nothing.

**Test.** `TestResumeInRestoredRoomNeedsNoStore`.
