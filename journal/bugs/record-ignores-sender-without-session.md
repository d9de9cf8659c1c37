# A call record ignored a camera that never connected

**Found by** an independent tester (a model). After 25 s without a picture it said that nothing had limited the call.

**Cause.** The worker took a track without a session for a camera that is off. It has no roster, and the proof omits members who never connected.

**Fix.** The worker reports such tile time for each sender, and the control loop counts it as paused by the sender if the roster has its camera on.

**Test.** `TestTileOfASenderWithoutSessionIsPausedIfItsCameraIsOn` in internal/media/forwarder/quality_test.go.
