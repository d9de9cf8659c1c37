# A slow store stopped running calls

**Found by** an independent tester (a model).

**How it showed.** With syncs of 500 ms, nodes moved 200 to 330 rooms, and calls had no audio for up to 35 s. A stopped store cost them nothing.

**Cause.** One reply to any peer proved a node's isolation. An isolated node handed rooms over during an appointment, whose write then dropped the new owner's grant.

**Fix.** The peer must have found the store mostly prompt, and the moves are [trials](../trial-moves.md). A handover neither goes to a standby that a pending appointment drops, nor passes one on.

**Test.** `TestSlowStoreMovesNoCall` and `TestStandbyThatAPendingAppointmentDropsIsNoMoveTarget`.
