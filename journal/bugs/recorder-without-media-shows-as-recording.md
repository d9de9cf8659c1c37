# Members saw a working recording while no media reached its recorder

**Found by** a review (a model). If the only recorder lost just its UDP, its entry stayed for 30 s, and it joined again 2 s after that.

**Cause.** Only the lack of a recorder's entry told the members of an interruption.

**Fix.** The room's state has `recorderStalled` after 2 s without media. `isRecordingInterrupted`, the meeting page and `admin members` include it. See [recording-state.md](../recording-state.md).

**Test.** `TestMembersAreToldWhileNoMediaReachesTheRecorder`, and test/web/recording-state.test.js.
