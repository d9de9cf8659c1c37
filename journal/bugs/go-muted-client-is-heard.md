# A Go client that had muted itself was still heard

**Found by** an independent tester (a model): 750 of 750 frames arrived while the store was down.

**Cause.** `SendAudio` and `SendVideo` sent every frame, and left the mute to the node.

**Fix.** The SDK drops the frames of a source that is off, and asks for a keyframe afterwards. Returning an error was rejected, since a capture loop may run through a mute.

**Cost.** None.

**Tests.** `TestMicrophoneThatIsOffSendsNothingBeforeTheCommit` in `internal/sdk`, and `TestCameraThatIsOffSendsNoFrame` in `internal/sdk/uplink`.
