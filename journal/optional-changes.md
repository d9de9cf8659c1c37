# One decision for optional moves and standby changes

## The problem

Ten paths started a move and six replaced a working standby, each with its own conditions. After the loss of a region on 180 nodes, standbys were replaced 140 times a second without end.
`controltest` reproduces that with 18 nodes whose capacity varies between 65 and 150 beside a load of 70 to 90.

| Rooms that drop a standby in 10 s, from 10 to 180 s after the loss; two seeds | Mean | Moves in all |
|---|---|---|
| Before | 9 and 13 | 8 and 20 |
| With hold times, cooldowns and a budget, at a capacity of 65 to 110 | 2.4, and 1.9 before | 27, and 21 before |
| Also with the lowest recent capacity for successors | 0.5 and 1.0, each after a move | 6 and 17 |

So the decision alone did not end it, which I had expected. It bounds the rate. The oscillation came from comparing two samples of a noisy capacity, and a margin of 15% was less than the noise.
The remaining moves are those of nodes that stay over their capacity for 5 s, and those rooms do not return.

## The decision

`move.Room.requestChange` has a hold time and a cooldown for each reason, and one budget. It replaces the regions' own delays, two limits on relocating participants, the overload timer and `Rebalance`.
Unreliability no longer causes a replacement, which deleted `IsNeededInsteadOf`. A general rule for standbys that reach no client replaced `isFailedSuccessor`.

| Proposal | What happened |
|---|---|
| A hold time of 30 s | Existing tests need a restarted node to be a standby within 10 s, and a refused join to succeed within 5 s. The times are 0 to 5 s. |
| A cooldown of 5 minutes for every room | Under a crash every 12 s, one node got 148 participants beside 44. A change of the registry now ends the replacements' cooldowns. |
| No rebalancing while predicted growth exceeds a quarter of the load | A takeover counts as growth, so restarted nodes stayed unused. The limit is the whole load. |
| One budget for all reasons | Rebalancing starved the moves for refused joins. Those may borrow one second. |
| 2% of the participants a second | All rooms would take 50 s. It is 4%. |

## Keeping the far standby

Standbys rank by epoch, and a new one had the highest. So each new near standby first displaced the far one or ranked behind it, and restoring the order dropped the far one too.

| Option | Verdict |
|---|---|
| A third grant | Not built. Offers describe two standbys, so clients could not follow the third. |
| Rank independently of the epoch | Not built. After the near standby's takeover the far one would have a lower epoch, and so be useless without the store. |
| Refuse such replacements | Not enough: every crash and drain of a near node leads to one. |
| Reserve seven epochs below the far standby's | Chosen. A replacement is one appointment and one ICE restart, instead of two. |

Any rise of `LastEpoch` ends a reservation, so a restored header cannot issue one twice. The margins for lost epochs rose from 8 to 64, and from 256 to 1,024.
The new near standby leaves a takeover to the far one until it has checked its paths. After seven replacements, the next restores the order the old way.
That holds for a standby that fails, drains or reaches no client (`TestRoomOutlastsItsReservedEpochs` has the first). One that only shares the owner's zone or lacks capacity then stays, since its replacement would drop the far standby.

I had kept the replacement of a far standby by one in a much nearer region. On 63 simulated nodes, a surge then still dropped 67 far standbys: they had overflowed to the next region, and the nearer one
had capacity again by the next sample. That rule is deleted. A call whose region is lost may therefore first go to the more distant region, and then moves to its members.

## Verifying a successor

With two grants, a successor displaces a standby before it can check a path. It now needs a client's acknowledgement of the last second. An idle node has none, so two clients probe it first:
their offers list its candidates among the first standby's, and it answers their checks without keys or a grant.

Giving an idle node one room as a test was simpler, but that room would lose a standby. A probe under an epoch of its own would need a low priority, and browsers prune such pairs.

## 63 nodes in `controltest`

Three regions had 900 members in calls, and a surge of 1,800. The limit was 110 a node. Each fault began 4 s into the surge, and lasted 20 s.

| Fault | Result |
|---|---|
| None | No far standby is dropped, and no room moves |
| A third of the new clients answer only standbys | One trial for each node, when one failure was enough, and no earlier call moves |
| Store delays of up to 2 s, or 500 kbps between nodes | No earlier call moves or rejoins |
| 500 ms more each way between nodes | 2,210 drops in 10 s at first, since the peers never returned from a silence. None, once mostly late replies count too. |
| A region is lost and returns | The rooms are back in 10 s, and the changes end 30 s later |

| All nodes restart within 10 s | Drops | Rooms moved twice | Last 10 s with over 5 moves |
|---|---|---|---|
| Before | 5,000 | 178 | 60 to 70 s |
| With the decision | 2,550 | 274 | 70 to 80 s |
| Overload moves four times as fast, and straight to the members' region | 2,500 | 264 | 90 to 100 s |
| Also a short cooldown for a failed attempt, and candidates beyond the full peers | 2,580 | 103 | 70 to 80 s |
| Also a limit on what a node recovers in its first 10 s | 2,110 | 39 | 20 to 30 s |

The first node to start had recovered over 1,000 participants, and could not restart their ICE any faster. Three changes to the moves missed that cause.

## The fault search

The plain search passes 2,000 seeds before and after. With `--requests --extended --spread --regions`, 55 of 2,000 seeds missed promise 3 before, and 46 and 54 in two intermediate builds.
The last build missed it on 47 of the first 1,573 seeds, against 44 before. Those builds include other changes, and the differences are within the noise.

## Cost

A restarted node becomes a standby after 3 to 6 s, and not at once. A probe costs two clients an ICE restart.
A node gets no optional work for one to two minutes after a low measurement of its capacity.
A node that has just started recovers its participant limit at once, and as much again each 4 s, for 10 s. If no other node follows, the rest wait that long.
