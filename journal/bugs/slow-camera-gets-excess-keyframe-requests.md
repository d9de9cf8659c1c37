# A slow camera got four or five keyframe requests in 3 s across a takeover

**Found by** an independent tester (a model), with cameras at 2 frames a second and 5% loss. [Requests between two frames](slow-camera-rejoins-at-takeover.md) had made it common.

| Cause | Fix |
|---|---|
| Any late packet allowed a retry before the next frame could answer the request | A request between frames needs 1.5 s since the previous one |
| The lost tail of a frame caused a request before the next frame revealed the gap | No request is sent between frames while a layer has an incomplete frame |

**Results.** Tiles of the tester's case whose sender got over three requests:

| Build | Few concurrent runs | Ten concurrent runs and a test suite on four cores |
|---|---|---|
| Without requests between frames | 0 of 36 | 7 of 180 |
| With them | 20 of 72 | not measured |
| With this fix | 3 of 72 | 6 of 180 |

**Cost.** In those two cases a slow camera's keyframe comes one frame later, as it did before requests between frames.

**Open.** The request history is not replicated. A new owner reserves one request for the previous owner, which may have sent three.
Replicating it was rejected on paper: a new owner that obeyed it could wait almost 3 s for its first keyframe, and miss promise 3.

It was later built, with an immediate replica for each request and an exception 1.5 s after the takeover, and undone. The limit's test passed, but
`TestRoomLeavesNodeThatLosesLargePackets` failed, and whole rooms waited for video. A fourth request is the smaller fault.

| `repeated-failover.yaml`, seeds 1 and 2 | Video gap p99, ms | Maximum, ms | Violations of promise 3 |
|---|---|---|---|
| Present | 1,058 and 1,029 | 1,824 | 0 |
| History replicated | 1,772 and 1,721 | 3,207 | 0 |
| The same, with one request always kept for an outage | 1,718 and 1,072 | 4,916 | 1 |

A drain has the same cause. In three simulated drains of the rooms of `faults.yaml`, three senders got four or five requests in 3 s.
Each had two from the old owner, 0.06 to 2.1 s before the move, and none from it during the overlap. Five of those six were for upgrades.
A move that first waits 3 s without such requests was not built: `TestDrainWithoutStoreKeepsOverloadedStandbys` requires rooms to move within that time.

A third look found nothing to remove. A new owner already sends no request for an upgrade in its first 3 s, so each excess request is one that a frozen tile needs. Sending the first only once the
client is connected lowered the senders with over three from 258 to 210 of 2,467 members, the fallback stream's requests included, and gained nothing for the video gap.

A drain's video gap has the same root: the new owner needs a keyframe. With 20 rooms of presenters it is 429 ms at p50 and 1,524 ms at p99. The longest was a screen on a collapsed uplink, and the wait for replays adds nothing to those figures.
Only a handover of the frames' chain would keep it under a round trip, and that was not built.

**Tests.** `TestKeyframeRequestIsNotRetriedBeforeASlowCamerasNextFrame` and `TestLostTailOfASlowCamerasFrameCausesNoKeyframeRequest`. `TestKeyframeRequestLimitHoldsAcrossATakeover` is an expected failure.
