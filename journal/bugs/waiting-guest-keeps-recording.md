# A waiting guest kept a recording running

**Found by** an independent tester (a model).

**Symptom.** The recording went on after the last member had left.

**Cause.** The recorder ended itself only when its roster was empty.

**Fix.** The room's owner stops the recording after 15 s without an admitted member. An empty room can store nothing, so there the next join stores that stop.

**Tests.** `TestWaitingGuestKeepsNoRecordingRunning` in `internal/sfu/moderation`.
