# One slow clock let an ended meeting overwrite a live roster

**Found by** an independent tester (a model). With one node 15 minutes behind and no fault of the store, 7 of 240 rosters were replaced by those of ended meetings.

**Cause.** Creation times from different hosts ordered the rooms of one name. The ended room's copy ranked later, so a takeover reported a loss and wrote it back.

**Fix.** A new room's creation time exceeds that in its [floor](recreated-room-repeats-numbers.md), whatever its host's clock says.

**Cost.** None beyond the floor's.

**Test.** `TestRoomRecreatedUnderSlowClockFollowsItsPredecessor`.
