# Tests replaced with the checker's changes

| Test | Now | Reason |
|---|---|---|
| `TestOpenFindingsKeepTheRoster` | Its two scenarios are in `TestPastFindingsStayFixed` | A fault destroys the roster's last copy in both. The search now excuses that, and requires that each client is told. |
| `TestOpenFindingsRepeatNoMessage` | Asserts that its scenario has no gap; still an expected failure | The search allows a repetition after a gap, so it no longer reported the scenario. |

Half of the rooms of every search schedule now have clients without the fallback stream and without `applied`. Their faults are unchanged.

## The estimate of `CheckTotalBitrate`

It promised the window's highest estimate, and took the last one of each sample interval. It now takes the highest, which removes [a false violation](bugs/partition-overruns-slow-links.md) at a collapse. The check of each node against its mean estimate is unchanged.
