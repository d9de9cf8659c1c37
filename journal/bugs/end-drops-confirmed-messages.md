# An end dropped confirmed messages without a gap

**Found by** an independent tester (a model).

**How it showed.** A host sent 10 messages of 30 KB and ended the room. A recipient on a link of 2 Mbps got 3, and no notice.

**Cause.** The roster overtakes a backlog of data, and a client stops reading at its own leave.

**Fix.** Before a leave that the client has not requested, it gets the rest if that is at most 64 KiB, and otherwise a gap. Sending everything could delay the removal by minutes.

**Test.** `TestEndGivesASlowReaderItsMessagesOrAGapBeforeItsLeave`.

## A member that was reconnecting

A second tester (a model) found what that fix had left out. A member whose gateway had crashed resumed after the end, and got `left` with neither the message nor a gap. An empty room deletes its messages, so each leave now stores the index of the last message for its member. The error `left` has `dataGap` if the resume's index is lower, and both SDKs report that (`TestMemberThatResumesAfterTheEndIsToldOfMissedMessages`).
