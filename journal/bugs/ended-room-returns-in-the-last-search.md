# An ended room returns after a loss of the store and of several nodes

**Fixed.** These searches ran at c75fe0ea, on new seeds:

| `search --requests` with | First seeds | Schedules | Wrong answers | Promise 3 | Convergence |
|---|---|---|---|---|---|
| Nothing else | 190000001, 190100001 | 14,000 | 0 | 2: 190101475, 190107190 | 1: 190100749, "sfu-2 is not ready" |
| `--extended` | 191000001, 191100001 | 3,000 | **3:** 191100943, 191100972, 191102193 | 9: 191000301, 191100319, 191100443, 191100506, 191100507, 191100886, 191101770, 191102300, 191102430 | 0 |
| `--spread --regions` | 192000001 | 400 | 0 | 0 | 0 |

The three wrong answers have one shape. The busiest node is isolated or paused, and a `POST end` answers 404. Then every store disk is wiped or rolled back while several nodes crash, and the first node returns.
A later read lists the ended room's members, and the roster's history is not linearizable.

## Cause

The 404 was a guess, and the checker was right. All three seeds take the same steps:

1. A standby falls silent, and one of the owner's transactions fails. For 6 s after such a failure, the owner dropped no standby that it could not replace.
2. The end commits, and every client acknowledges its leave. The standby lacks it and is still a holder, so it has no [tombstone](../tombstones.md). The owner answers 202, correctly.
3. The repetition reads a header without members or unacknowledged leaves, and the gateway answers 404 by itself. That promises more than the owner had.

## Fix

| Change | Gain alone | Test |
|---|---|---|
| While the header of an empty room names an owner, the gateway passes an end or a mute to that owner | The answer is true: 202 until every holder has the leaves or a tombstone. That also covers members who had left by themselves. | `TestRequestOnAnEmptyRoomWaitsForAStandbyThatLacksTheLeaves` |
| A restriction that has committed drops a silent standby, also just after a failure of the store | The first request is enforced after the claim window, instead of after up to 6 s | `TestEndDropsASilentStandbyJustAfterAStoreOutage` |

A header without an owner needs no question, since the release writes the tombstones. A removal always went to the owner.
The header could have carried the holders' acknowledged version instead, at the cost of one more write for every meeting.

## Other notes

At ed375955, the minimal scenario of 191100972 fails alike, and that of 191100943 passes. The third uses a request that ed375955 lacks.

The other findings are traced in [the last misses of the search](last-misses-of-the-search.md).
