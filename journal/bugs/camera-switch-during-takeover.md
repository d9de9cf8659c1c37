# A slow camera switch during a takeover makes viewers rejoin (not changed)

**Found by** an independent tester (a model), by reading. With a capture of 4 s and the owner killed 0.2 s into it, Chromium and Firefox viewers were `reconnecting` for 0.1 s, and the tile resumed as early as without a fault. A capture of 1.5 s, or a kill 2 s into one of 6 s, caused no rejoin.

**Cause.** The video is not back within 3 s of the failure, and the new owner cannot tell a closed device from lost packets. Promise 3 then requires the rejoin.

**Rejected, without a trial.** Announcing the camera as off would unpublish its track at every viewer in each slow switch. Keeping the old camera open fails on phones.

**Tests.** `TestTakeoverAtTheStartOfASlowCameraSwitchCausesNoRejoin` in `internal/sdk` is expected to fail. The two cases without a rejoin are ordinary tests beside it.
