# A restore of a backup of 0ebace08 restarted a stopped recording

**Found by** an independent tester (a model).

**How it showed.** A recorder joined by itself after the restore, and wrote the members' audio.

**Cause.** The stop after a restore looked at `RecordingVersion`, which that release never stored. The recorder's entry then counted as a new start.

**Fix.** The entry's ID stands for the missing version.

**Test.** `TestRestoreRevivesNoRecordingOfAnEarlierRelease`.
