# Two restores of one file issued the same numbers

**Found by** an independent tester (a model). Two members got one ID, and their webhooks equal versions.

**Cause.** The floor was the higher of the clock and the file's highest version plus a margin. For 4.5 hours after a restore the versions are ahead of the clock, so it depended on the file alone.

**Fix.** The margin grows by four for each second since the file's latest room was created. A save time in the file was rejected: it changes the format, and older files lack it.

Epochs still repeated: ICE priorities bound them, so they cannot follow a clock. `restore` therefore saves its floor beside the backup, and the next restore from that directory continues above it.

**Still open.** Without that file, epochs repeat, and [no formula can prevent that](older-backup-after-newer.md). The tester saw no harm to audio or chat.

**Cost.** A restore skips more versions, up to the existing limit of 2^31, and writes a hidden file. After about 500 restores from one directory, the epochs start again from the backup's.

**Tests.** `TestSecondRestoreOfOneFileSkipsMoreVersions`, `TestSecondRestoreOfOneFileSkipsMoreEpochs` and, with real processes, `TestRestoredClusterResumesItsMembers`. `TestSecondRestoreWithoutHistorySkipsMoreEpochs` is expected to fail.
