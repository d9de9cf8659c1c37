# An older backup that is restored after a newer one can repeat its versions

**Found by** a developer (a model), as a variant of [two restores of one file](bug-second-restore-repeats-numbers.md). It was shown in virtual time only.

**How it shows.** Restore backup A, save backup B an hour later, restore B, and then restore A again. The last floor is below B's, so versions and member IDs can repeat.

**Cause.** For 4.5 hours after a restore the versions are ahead of the clock. A backup from that time adds a second margin, which A cannot know of.

**Still open.** Neither A nor the empty store records B's floor. A larger margin does not help, since B adds it twice. A backup from a day after the restore is not affected.

**Tests.** `TestOlderBackupContinuesAboveNewerOneFromADayAfterARestore` passes. `TestOlderBackupContinuesAboveNewerOneFromAnHourAfterARestore` is expected to fail.
