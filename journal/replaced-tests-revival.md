# Tests changed with the tombstones

| Test | Change | Reason |
|---|---|---|
| `TestRemovalInLongEndedRoomSurvivesLossOfStore`, "wipe after a rolling restart" | Expects `token-expired` in place of `invalid-token`, as it did before the handover of ended rooms | That handover is deleted. The token is still refused. |
| `TestRemovalsCommitBeforeTheirCallbacksAndExpire` | Expects exactly three keys in place of two | Its second claim drops the first owner, which now has a tombstone. |
| The restore test in `roster/load_test.go` | Reads the header before `Restore` | `Restore` takes the header as a parameter. Its assertions are the same. |
