# Tests replaced by the fixes of the operators' procedures

| Test | Reason | Replacement |
|---|---|---|
| `TestOrderlyStopNeedsNoOperatorIfTheStoreExitsFirst` (expected failure) | It restarted the store as after a crash, which nothing can tell from `TestRollbackIsNotServedWhileItsOnlyWitnessesAreUnreachable`. | The same, unmarked, with the ID that an orderly stop keeps. That part is no regression test. `TestJoinsNeedNoEarlierNodeAfterAnOrderlyStopOfTheStore` runs real members, and fails without the fix. |
