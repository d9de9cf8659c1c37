# A slow disk added an interruption after the stop

**Found by** an independent tester (a model), with each `fsync` delayed by 700 ms.

**Cause.** The recording ended when its loop handled the stop, up to three syncs after the last report.

**Fix.** It ends at the stop's arrival.

The syncs themselves [now run beside the loop](recorder-power-loss-empties-files.md).

**Tests.** `TestRecordingEndsAtTheArrivalOfItsStop` in `internal/recording`.
