# Two quick takeovers delivered messages twice

**Found by** an independent tester (a model), once, under random faults on real processes.

**Symptom.** 272 duplicate deliveries without `dataGap`, when a second standby took over 0.2 s after a partition had ended. The logged ones were from the room's newest members.

**Cause.** A search over that situation in virtual time showed duplicates in 7 of 400 schedules. The second standby had followed the old owner. The first standby's snapshot then replaced its member states with older ones, and left its log.
After its takeover it loaded the newest members from the store, without a sequence, and accepted their repeats although its log held those messages.

**Fix.** A new owner raises each sender's sequence from its whole log, at the takeover and again when its claim has loaded the members. All 400 schedules then passed. The run on real processes was not reproduced, also without the fix.

**Cost.** Two passes over the log at a takeover.

**Test.** `TestSecondTakeoverAfterAnOutdatedSnapshotRepeatsNoMessage` in `internal/sfu/control`.
