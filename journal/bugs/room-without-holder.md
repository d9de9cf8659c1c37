# A room that no node held kept its members

**Found by** independent testers (models), after a rollback of the store, and after a claim that timed out and then committed.

**Cause.** The scan skipped a header whose owner was registered, without asking whether that process held the room.

**Fix.** The scan asks the owner, and adopts the room only on a denial. The ordinary lookup was rejected for this: it takes a failed connection for a denial, so one cut-off node would move healthy rooms.

A run of random faults then showed timeouts under the versions of leaves that a rollback had lost, so an adopted room from before a loss continues above the loss floor.

**Cost.** One query a minute for each room whose header is over a minute old.

**Tests.** `TestRoomThatItsOwnerHasForgottenIsAdopted` and `TestScanLeavesRoomOfUnreachableOwner`.
