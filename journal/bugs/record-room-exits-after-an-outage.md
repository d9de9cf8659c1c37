# `record ROOM` exited with status 0 after an outage of 4 s

**Found by** an independent tester (a model), in 2 of 2 runs. The only recorder's link was out for 7 s. It wrote `complete` and exited, and the rest of the meeting was not recorded. This was a regression of [the recorder's shorter timeout](../recording-state.md).

**Cause.** The command returned after its first directory. Only the recorder without ROOM polled again.

**Fix.** It runs until the recording has ended: a stop, the meeting's end, another `recordingVersion` in the roster, or 15 s without a member. Until then it stands by, also after its replacement, a full disk or a media timeout, and Ctrl-C still stops the recording. It exits with the first error of any directory.

**Cost.** One read of the roster a second while it stands by.

**Test.** `TestRecordRoomContinuesUntilItsRecordingHasEnded` in test/process.
