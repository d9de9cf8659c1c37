# A slow disk added an interruption after the stop

**Found by** an independent tester (a model), with each `fsync` delayed by 700 ms.

**Cause.** The recording ended when its loop handled the stop, up to three syncs after the last report.

**Fix.** It ends at the stop's arrival.

**Still open.** The syncs run on the loop that subscribes, so a new video starts up to three syncs late, as a listed gap. From about 1 s for each sync, recorders replace each other. Moving the syncs to a goroutine was not attempted.

**Tests.** `TestRecordingEndsAtTheArrivalOfItsStop` in `internal/recording`.
