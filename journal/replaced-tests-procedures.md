# Tests replaced by the fixes of the operators' procedures

| Test | Reason | Replacement |
|---|---|---|
| `TestOrderlyStopNeedsNoOperatorIfTheStoreExitsFirst` (expected failure) | It restarted the store as after a crash, which nothing can tell from `TestRollbackIsNotServedWhileItsOnlyWitnessesAreUnreachable`. | The same, unmarked, with the ID that an orderly stop keeps. That part is no regression test. `TestJoinsNeedNoEarlierNodeAfterAnOrderlyStopOfTheStore` runs real members, and fails without the fix. |
| The users of `cutOffStandbyWithMajority` in `earlier_loss_test.go` | Their cut-off standby now reached the store through the third node, and gave the room up, so nothing was left to await. | The same assertions. That node loses the store too, for as long as it is cut off. |
| The truncated log in `TestStoreIDChangesUnlessMostDisksAreFromAnOrderlyStop` | It failed in 8 of 20 runs. If the database has applied the whole log, a truncation loses nothing, and the disk rightly stays current. | An emptied disk there, and `TestStopRecordFitsNoShorterDamagedOrFurtherLog` for a log that has become shorter. |
