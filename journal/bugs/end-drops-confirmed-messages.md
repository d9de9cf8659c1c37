# An end dropped confirmed messages without a gap

**Found by** an independent tester (a model).

**How it showed.** A host sent 10 messages of 30 KB and ended the room. A recipient on a link of 2 Mbps got 3, and no notice.

**Cause.** The roster overtakes a backlog of data, and a client stops reading at its own leave.

**Fix.** Before a leave that the client has not requested, it gets the rest if that is at most 64 KiB, and otherwise a gap. Sending everything could delay the removal by minutes.

**Test.** `TestEndGivesASlowReaderItsMessagesOrAGapBeforeItsLeave`.
