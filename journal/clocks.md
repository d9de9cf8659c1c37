> Commit a0b6490 has the code of this entry. That code is not in the product.

# No arithmetic across hosts' clocks

## Problem

Every process took the wall time once, at its start, and added monotonic time. After a clock was stepped by 6 minutes, an expired token joined and a
fresh one was refused. Several places also subtracted a time that another host had written. With an hour of skew, a new owner
dropped a room's whole log, or kept it forever, and a claim overwrote a room that was being restored.

## Options

| Option | Verdict |
|---|---|
| Let the loop's clock follow the wall clock | Not built. Every timer and estimator would see the steps. |
| One cluster clock, the maximum of all, by gossip | Not built. One fast host would expire every log at once, and for good. |
| **A wall time beside the monotonic one, and only local durations in decisions** | Chosen. |

| Decision | Now depends on |
|---|---|
| Token expiry; the times in events | The host's wall clock, read again in each pass of the loop |
| When a change leaves the log | The room's age, which each owner continues from the header with its own monotonic clock |
| When an empty room is deleted, or an orphan adopted | How long this node has seen the same header |
| Whether a restoration of a room was abandoned | Whether its header stays unchanged for 2 s while this node watches |
| How long silent nodes are awaited after a store loss | When this gateway heard of the loss |
| The age of a standby's copy | The age that the sender measured, plus the local time since |
| Which of two rooms with one name is later | A Lamport clock in the store status that all processes exchange |

I first meant to count inherited changes from the claim. A room that a monitor joins for a second each minute would then never have pruned its log.
My next version kept the age only in the changes, and lost the idle time at each change of owner; an existing test caught that.

The cost is that an empty room stays in the store up to a minute longer, or another ten if the node that scans it restarts.
