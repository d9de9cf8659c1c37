# Ctrl-C of `record ROOM` succeeded although the recording was still on

**Found by** an independent tester (a model), during an outage of the recorder's link.

**Cause.** A failed stop was only logged. A signal between two parts of a recording could also skip the stop.

**Fix.** Every interrupted run that has not seen its recording end makes a last stop, and returns its error.

**Test.** `TestInterruptedRecordRoomFailsUnlessItsStopIsConfirmed`.
