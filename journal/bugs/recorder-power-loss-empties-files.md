# A power loss of the recorder's machine left empty files, and no gap

**Found by** an independent tester (a model), on ext4 in a loop device whose blocks were copied after a SIGKILL. In 3 of 3 runs both files had 0 bytes, the manifest listed 20 s, and `compose` failed.

**Cause.** Only the end of a file was synced. ext4 writes a renamed file early, so the manifest was ahead of its media. Our tests of a crash used SIGKILL, which keeps the page cache.

**Fix.** Each second's flush syncs the changed files, concurrently, and then the manifest and its directory. A failed sync lists everything since the previous one as `lost`. The tester's run now lacks the last 1.1 and 1.6 s.

**Cost.** One `fsync` a second for each changed file, and two for each room. A slow disk makes the flushes rarer.

**A regression of this fix,** found by another independent tester (a model). The syncs first ran on the recorder's loop. At 0.7 to 1.5 s each, a new camera was subscribed up to 3.3 s late, and at a limit of 5 s two recorders replaced each other. The syncs now run beside the loop, and the limit is 10 s (`TestSlowSyncBlocksNoInput`).

**Tests.** `TestPowerLossKeepsWhatTheManifestLists`, `TestFailedSyncIsAGapAndDelaysTheWrites`.
