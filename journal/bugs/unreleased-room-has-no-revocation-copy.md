# A revocation had no copy if its room's holders crashed before the release (partly open)

**Found by** an independent tester (a model), with real processes. Commit 7f5a4ee has no revocations.

**How it showed.** `POST remove` of a room's last member answered 200. Within 6 s all nodes were killed and restarted, and 30 or 55 s later the store was wiped.
The revoked token joined again in 15 and 16 of 40 rooms: exactly those whose removal was under 6 s before the kill. It joined in none without the kill, or with a wipe 135 s after the restart.

**Cause.** An empty room is released after 5 s. `loadShare` and `cleanRooms` skipped a header that still named an owner, even a crashed one. Such a room had no copy until `orphanAge` and the next scan had passed, which take a minute each.
The same held for a room whose only members had vanished.

**First attempt, not kept.** `loadShare` also loaded an empty room whose header names an owner that is not running. The test and the tester's script passed.
A second tester (a model) then showed that it loses acknowledged joins, on real processes, in 4 of 4 runs against 0 of 3 without it.
A standby whose connections to a live owner were reset for 0.7 s loaded a state ahead of the owner's cursor. `Copy.ApplyDelta` dropped the overlapping delta and all later ones, while the standby acknowledged them.
After a crash of the other holders and a wipe, `GET members` listed nobody in 1 to 3 of about 30 rooms.

That was [a bug of its own](standby-acknowledges-unapplied-roster.md), which a drain could also trigger.

**Fix.** `loadShare` and the scan load every room with revocations of which neither the owner nor a standby runs, with or without members. A standby therefore never loads its own room.
The copy is a committed state, like that of a former standby, so a later one prevails in a restoration. The room is not claimed, so a wrong suspicion moves no call.
With real processes, a wipe 20 s after the restart of all nodes readmitted 40 of 40 revoked tokens before the fix and none after it, in one run each. Half of those rooms had a vanished member.

**Cost.** After a restart of all nodes, each also reads the occupied rooms with revocations or cancellations that no client has recovered within 5 s, one at a time. So does the scan of a node that reaches none of a room's holders.
If every later holder of such a room exits and the store is lost within 9 minutes, that copy lists members who have left until they time out. Before, the whole room was lost.

**Still open.** A node that keeps running finds the room only in its scan, within a minute. The share of a node that does not return waits until its record is removed. The same holds for a released room.
A copy with members has one holder, for 9 minutes, which is enough for the adoption unless the store is down for that long.

**Tests.** In `internal/sfu/control/scan_restart_test.go`:

| Test | Without the fix |
|---|---|
| `TestRevocationsOfUnreleasedRoomsHaveCopiesSoonAfterAllNodesRestart` | 44 of 60 revocations survive |
| `TestRevocationsOfRoomsWithVanishedMembersHaveCopiesSoonAfterAllNodesRestart` | 0 of 60 |
| `TestScanLoadsTheRevocationsOfUnreleasedRoomsWhoseHoldersHaveCrashed` | 59 of 60 if only `loadShare` is changed |
| `TestJoinsSurviveInAStandbyThatScannedWhileItReachedNoPeer` | Passes. With a check of the owner alone and the earlier standby code, 10 to 13 of 180 joins are lost. |
| `TestScannedCopyRestoresNoMemberWhoHasLeftSince` | Passes |
| `TestRevocationsHaveCopiesSoonAfterTheirHoldersCrashWhileTheScanningNodeRuns` | An expected failure with the fix too |
