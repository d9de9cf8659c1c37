# A backup by an older program could not be restored

**Found by** an independent tester (a model). If the store had once been restored, `restore` of such a file failed with "duplicate key given in txn request".

**Cause.** The older program saves the backup floor like any key, and `restore` put it twice in one transaction.

**Fix.** The saved floor only raises the new one. It costs nothing.

**Test.** `TestRestoreRaisesBackupFloorThatTheFileContains`.
