# An older backup that is restored after a newer one can repeat its versions

**Found by** a developer (a model), as a variant of [two restores of one file](second-restore-repeats-numbers.md). It was shown in virtual time only.

**How it shows.** Restore backup A, save backup B an hour later, restore B, and then restore A again. The last floor is below B's, so versions and member IDs can repeat.

**Cause.** For 4.5 hours after a restore the versions are ahead of the clock. A backup from that time adds a second margin, which A cannot know of.

**Fix.** `restore` saves its floor and time in `.steadycall-restore.json`, in the backup's directory. The next restore from there adds the usual margin to that floor too.
Backups keep their format. If the directory is read-only, `restore` warns and continues, so that the release's procedure keeps working.

**Still open** where that file is absent: another directory or host, a pipe, or a read-only mount. A backup from a day after the restore is not affected.

**Why no formula helps there.** The floor then depends only on the backup and the clock.

1. Any backup may be restored after any other, so every backup's floor now must exceed every backup's floor of one restore ago.
2. A backup that is taken just after a restore has that floor as its version, and its own floor must be 65,536 higher, for the changes that it lacks.
3. So all floors must rise by 65,536 versions in the time that a restore takes, whether or not one happens. At 5 minutes, that uses all 32-bit member IDs in 228 days. By the same argument, 256 epochs use the 131,072 in under 2 days.

| Rejected | Why |
|---|---|
| No margin for a backup that is behind the clock | One plain restore, soon after another and a surge of joins, would repeat IDs |
| A margin that grows quickly with the backup's age | A newer backup that is restored after an older one would get the lower floor |
| A random epoch floor | It lowers the probability of a repetition, but is below the previous floor half of the time, and clients follow the higher epoch |
| Refusing a restore without the file | The first restore has none either, and the release's procedure must keep working |
| A second file in the user's state directory | It does not help on another host or in a new container |

**Tests.** `TestOlderBackupContinuesAboveNewerOneFromADayAfterARestore`, `TestOlderBackupContinuesAboveNewerOneFromAnHourAfterARestore` and `history_test.go`. `TestOlderBackupContinuesAboveNewerOneWithoutHistory` is expected to fail.
