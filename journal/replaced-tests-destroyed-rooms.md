# Corrections of the checker for destroyed rooms, and of the simulated worker

No test was removed or changed. [Experiments](failures-to-converge.md#violations-in-the-same-runs) showed that three kinds of violation were errors of the testbed.

| Correction | What it now accepts | What still fails |
|---|---|---|
| A 404 after a room's destruction says nothing about the time before it. | A change that a request in flight at the destruction has asked for | The same change after a 404 from before the destruction, before its request, or without one |
| A viewer's join is inferred from its promotion, at the version that is its ID. | A promotion whose join no client or read could show, in a room without a final read | An ID that is another member's or follows the promotion, a join outside real-time order or before its request, and a final read whose log lacks the join |
| A simulated worker with limited CPU runs pending restrictions before its datagrams, as the real one does. Both use `mediaplane.MayStopMedia`. | Nothing: the check of restrictions is unchanged | Any media that was captured after a confirmed removal |

`TestPromotionInADestroyedRoom` has each case of the first two rows, and `TestRestrictionPrecedesTheDatagramsOfALimitedWorker` the order of the third. The search replays `promotion-answered-after-room-loss.yaml` and `hidden-join-in-destroyed-room.yaml`.
