# Review of the tests that changed since 59a92dc7

The reviewer is a model that did not write the change. It compared each Go test function and helper that exists in both
commits, listed the 149 test names that have gone, and read most of the diffs of the checker and the search. Renamed
tests were checked by their helpers and the authors' lists, not line by line. Of the JavaScript tests it read two diffs,
and of the simulator's client and the recorder none.

The 149 names are renames or rows of `replaced-tests-*.md`. The exception is `restoration/guard_test.go`, which is
listed only as a file.

## Restored

| Test | Weakness | Now |
|---|---|---|
| `isStoreDownAtEnd` | Packet loss or a rate limit of store members excused a failed final read. | Neither does. |
| `TestNoRequestIsConfirmedWhileALostHolderServesTheMember` (unlisted) | It accepted every code but 200 and 404. | Only 202 and 503 |
| `TestRemovalIsPendingAtASuccessorThatSeesNoLostMajority` | "Not confirmed" also holds if no standby has taken over. | It requires the takeover. The earlier precondition, an attachment within 1 s, fails on main. |
| `TestRemovalInLongEndedRoomSurvivesLossOfStore` | It accepted the refusal of all earlier tokens in place of the revocation. | The assertion of 59a92dc7 |

## Accepted

| Change | Reason |
|---|---|
| 202 for 503, provisional `joined`, retirement for timeouts, `token-expired` | Rules B, C and E. Each test keeps its faults. |
| `maxLogLength` of 1,024 | The checker allowed no replacing snapshot before, and now allows one at the documented limit. The limit was 8,192; that change is for bug 17, and is not among the design's breaks. |
| The excuses of 7f056724 | A second index needs a loss and a gap at the sender. The absent member needs a destroyed room. |
| Deletion within 90 s | It is the documented bound: 60 s of retention and 30 s for a batch. |
| `copyTracker` ignores a rolled-back disk | Rule E ends unreported rooms. A copy that a server discards is still not excused. |
| `findTimeoutTime` (unlisted) | It excuses a timeout only after an outage that no resume or media has followed. |
| `omitLostReads` (unlisted) | It omits only server API reads of a version that no node held at the loss. |
| `TestSocketOverflowIsNotUplinkLoss`, `TestPacketLossDropsItsShareOfMediaUntilRecovery` | Both check more than before. |
| `TestLoadEmulatesRegions` | It is new, and its lower bound follows from the emulated distance. |

## Accepted with a reservation

- `sizeFaultDelay` of 400 ms is a product change, and no test was changed for it. The rate of needless moves is still unmeasured.
- Three tests of 59a92dc7 keep their limits only for clients without the fallback stream. For the default client they are
  expected failures, and so regressions: `TestKeyframeRequestsOfFallbackClientsShareOneLimitAndRewindNoTile`,
  `TestLinkJustUnderTheNextLayerRarelySwitchesForFallbackClients` and `TestSizeLimitOfEveryNodeMovesNoRoomOfFallbackClients`.
- The search allows a `dataGap` after every loss of the store, even if a node still has the log. Since ended: [messages-through-store-loss.md](messages-through-store-loss.md).
- The eight tests of copy handovers have no replacement. Rule E deletes the mechanism, but one of its outcomes is lost; see below.

## The tables "Rosters and data" and "Partitions"

The test of each row, or its replacement, has no marker and passes.
Rows 1, 4, 5 and 8 of the first table, and rows 1, 3, 9 and 10 of the second, end as limits.

## Bugs from the code review

In each, a room ends, the store is lost, and the room returns with its members. A removed one could then resume.

| Trigger | State |
|---|---|
| An earlier owner is unreachable for over 10 minutes, and the final holders have discarded their copies. With a revocation, 59a92dc7 kept them. | Fixed: the copy of an ended room stays while it has a revocation, without its log. |
| A rolled-back disk lists members, and a node's copy of an earlier meeting's end counted as their report. | Fixed: only a copy with members does. |
| As the first, without a revocation. 59a92dc7 fails too. | Fixed (`generations.md`): `TestEndPrevailsOverAnOwnerThatWasPausedBeyondTheRetention` |
| An earlier owner is unreachable, and the final holders restart in turn. 59a92dc7 passes, by its handovers. | Fixed (`generations.md`): `TestRemovalPrevailsOverAnOwnerThatWasPausedDuringARollingRestart` |

An exposure record does not cover these, since it ends when the clients acknowledge, while the stale copy remains.

Not bugs, as far as tested: 300 schedules of invalid `data`, `applied` and `resume` fields, beside restarts, outages and
store losses, caused no panic, and no gap or loss for other members.
A removed member's messages that wait for the byte budget are delivered after the removal's 200.
