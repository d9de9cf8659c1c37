# Repairing a path between sections

## Problem

Two owners that both reach their clients, standbys and the store, but not each other, show no fault to any detector. The call stays split.
From one end that looks the same as a failed owner or a partition, in which a move is useless and adds load at the worst time.

## Options

| Option | Verdict |
|---|---|
| Route the media through a third node | Not built. It needs no move, but a second way for the writer's messages, and does nothing for a node whose every path is broken. |
| Move as a [trial](trial-moves.md) when reports are missing | Rejected by reading. In a partition every section of every room would spend its trials, and the refuted suspicion would then delay a real repair. |
| Use the periodic probes | Rejected. They cover only a node's own peers, and need up to 14 s. |
| The owner and its standbys run the same test, and the section moves only if a standby does better | Chosen. |

## The rule

After 1 s without a section's reports or messages, the owner tests its path to that section's node, and has its standbys test theirs. The test is the periodic probe's, over TCP and UDP in both directions, with only the last second's datagrams as proof.
A standby that passes where the owner fails is then tested against every other section. So a move adds a working path and removes none, and a chain of moves must end. A failed node or a silent region is reached by nobody, and moves nothing.

The move passes the [one decision](optional-changes.md), with a hold time of 0.5 s, a cooldown of 2 s that doubles, and the budget of an overloaded node. It does not wait for a backlog or a detached client, since the call has no media meanwhile.

| Further wait | Why |
|---|---|
| 1.5 s for the section with the lower index | Either end can usually repair a path, and one move is enough. |
| 3 s for a standby in another region | A near standby of either end is better. If no UDP crosses between two regions, the call gathers in one. |
| 3 s if only messages are missing | After a partition, a standby's new connection can work before the owner's old one has ended its backoff. |

A move for capacity or towards the members first tests its target in the same way. Otherwise a section that had left its region would return every few seconds.

## Results

| Fault | Gap | Moves |
|---|---|---|
| All traffic of one pair, on processes | 2.8 s, from over 45 s | 1 |
| One direction of UDP, one pair of three sections, or all UDP to one node, in `controltest` | Under 5 s | 1 |
| All UDP to a node with ten sections | Under 5 s | 10 |
| All UDP between two regions | Under 7 s | 1, and 1 back after the repair |
| Three random paths among five sections in one region, 60 seeds | Under 10 s | 1 to 3 |

A partition between regions moved no section for a path, in one run of `sim` with 849 people and one of `load` with 290.
That `load` showed a mistake: the probes of the whole partition were answered together at its end, and counted as four failures in a row. `RelayUnreachable` then fired for about a second. Failures now count only 150 ms apart.

## Cost and limits

Nothing is sent while reports arrive. In a fault, a node sends each suspected node and each standby up to 7 messages a second, whatever its number of rooms. A planned move of a section waits about three round trips longer.

- A join in the first second of the fault is still acknowledged into the section, and has media after the move: within 6 s if only TCP is broken.
- The test's datagrams are small, so it passes on a path that loses only large ones.
- Only the present standbys are candidates, and no section moves while the store is down.
