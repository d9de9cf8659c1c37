# The example hid an interrupted recording, and listed the recorder as an attendee

**Found by** an independent tester (a model), in Chromium, by killing the only recorder.

**Cause.** The page followed only `recordingChanged`, and the server stored every member's event.

**Fix.** The page also shows `isRecordingInterrupted`, and the server omits the recorder.

**Test.** `test/browser/example.test.js`.
