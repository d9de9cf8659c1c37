# Nodes that drained together exited with the only copies of ended rooms

**Found by** an independent tester (a model). Three nodes held 200 revocations and were replaced, and then the store was wiped.

| Case | Revoked tokens that joined | Cause |
|---|---|---|
| The three got SIGTERM while the only other node was paused for 2 s | 50 of 50 | Each counted its draining peers as holders, so none waited. |
| The three were drained through the API, new nodes started, and the three got SIGTERM | 47 of 50 | The handover had ended while no target existed, and the signal did not repeat it. |

**Fix.** A draining peer does not count as a holder during a handover. A signal that follows a finished drain starts a new one, with its
own 20 s. If every node drains, none is a possible target, so none waits for a peer.

**Tests.** `TestHoldersThatDrainTogetherWaitForAPausedPeer` and `TestDrainedHoldersTransferEndedRoomsToALaterNodeBeforeTheyExit` fail
without the fix. `TestDrainOfEveryHolderWaitsForNoPeer` requires a whole cluster to exit within 1 s. On real processes, no revoked token
joined in two runs of each case.

**Cost.** A drained node used to exit at once on a signal. It can now take 20 s, like any other node, if the store is down or its only
possible targets are silent.

**Limits.** Copies that are unsent at the 20 s limit are not handed over: on a 20 Mbps link with 12,000 rooms, the tester counted 1,021
violations for 3,000 checked revocations after a wipe. A drained node that is killed does not repeat the handover. The store still has
those rooms, and the next scan copies them.
The first limit was [fixed later](drain-timeout-loses-ended-rooms.md).
