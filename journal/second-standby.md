# Two standbys for each room

## Problem

73 of 5,000 random schedules missed promise 3 at 94b16c8. In the traces most had one shape: a second fault arrived while a client held no
usable standby, and the client's way to a new one, an ICE restart through its gateway, was slow or dead too. That window opened for about a second after
every takeover, after every failure or replacement of the standby, and for the rest of a store outage.

## Options

| Option | Verdict |
|---|---|
| Shorten the window: no 500 ms delay before the restart, a shorter damped timeout | Kept for unprotected clients. It cannot help a client whose gateway is silent. |
| Let any node send ICE checks to the client's last address, with no offer | Not built. It works in the simulator, which has no NAT, and a browser would still lack the new SSRCs. |
| List the standby in the first offer | Not built. Each higher-priority candidate delays the owner's first check by 48 ms in Chromium, in every join and rejoin. |
| Overlap old and new standby only during a replacement | Needs everything that the next option needs, and closes one of the three windows. |
| **Keep two standbys, ranked by epoch** | Chosen (315f48e). |

A client follows only rising nominations, so the lower epoch must take over first, and a new standby always joins last. Rebalancing therefore takes two
steps: the better peer becomes second, and the first is released when the second reaches all its clients.

The second standby does not watch the first. It waits 150 ms, in which the first announces itself by continuing the replication. A wrong guess costs one more move, since
the higher epoch wins. That message must never *open* a grant: the grant may have been used and closed, and would repeat SRTP nonces.

A third SDP would have added 24 KB to each offer, so the offer carries an SSRC offset instead. I expected Firefox to drop the second standby's pair after
the first takeover. It does not: both browsers followed two kills 300 ms apart with gaps of 102 and 105 ms and no new offer.

## Gain

The same 3,000 schedules (seeds from 1,000,000). The commit also has the immediate restart for unprotected clients, the size threshold for the damped timeout and
the check for a revoked handover; those were not measured apart.

| | Before | After |
|---|---|---|
| Schedules that fail | 43 | 25 |
| Affected receivers that rejoin, of about 13,800 | 3,464 | 2,719 |
| Audio gaps over 1 s, of about 5,900 | 1,053 | 872 |

The gain is smaller than the traces suggested, because a fifth of the schedules have two nodes, and many others take down a whole zone or every node. The
cost in CPU was not measured alone: a second set of ICE keepalives, heartbeats at 50 ms, and routine replication at a fifth of the rate.

I also changed the report's time to a new standby, to count protection that began before the move. That was wrong: it counted the standby that was being promoted, and
showed only the takeover time until a review caught it.
