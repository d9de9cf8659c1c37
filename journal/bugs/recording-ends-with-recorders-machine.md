# A recording ended for good when the recorder's machine failed

**Found by** an independent tester (a model).

**Symptom.** With the recorder and its gateway killed together, or after a power loss of the cluster, no recorder continued. The members saw the notice for 36 s more, and the host's page said that the recording was on.

**Cause.** The recorder's entry was the only stored state, and a successor needed a gateway's report of a closed connection.

**Fix.** The recording is state of the meeting, and the owner watches the recorder's signs of life. See [recording-state.md](../recording-state.md).

**Tests.** `internal/sfu/moderation/recording_state_test.go`, `TestRecordingAccountsForEveryFrameUnderRandomFaults` in `test/process`, and `test/browser/recording.test.js`.
