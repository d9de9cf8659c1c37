# A restore undoes an unmute of the Go SDK of commit 7f5a4ee (open)

**Found by** an independent tester (a model). The member turned its microphone on after the backup, and stayed open through the restore. It kept sending, the roster had the microphone off, and nobody heard it.

**Cause.** That SDK does not repeat its `update` after `joined`, and no server has a record of the change. The current SDKs repeat it.

**Not fixed.** A node could take arriving media for an unmute, but that SDK's application can keep sending while the member is muted. A muted member would then be heard.

**Test.** `TestUnmuteAfterABackupSurvivesItsRestoreWithoutAnUpdate` is the expected failure.
