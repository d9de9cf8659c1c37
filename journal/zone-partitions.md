> Commit a0b6490 has the code of the passages that it added to this entry ("A claim just after the heal").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/zone-partitions.md` shows the passages.

# A room stays whole when a zone is cut off

## Problem

With two zones, both sides of a partition took each other's rooms. We ran 16 seeds of eight rooms, whose members join until the fault, with 18 s of `partition`. The mean audio loss was 3 to 29%, and up to 20 of 32 clients rejoined.
We expected three zones to be free of this, since only the majority takes rooms there. They lost up to 7.8%: a client that had no standby yet stayed with the old owner, which nobody could tell.

## Options

| Option | Verdict |
|---|---|
| Let either side take a room, and move all clients to it | Not built. The side without the store may win. The old owner would go on admitting members, and time out those that left it. |
| The old owner yields when its clients leave | Not built. After a wrong guess with the store down, nobody could claim the room. |
| The old owner nominates its clients again | Not built. Firefox chooses by priority. |
| **The rule of three zones for two as well, with a faster report of silence** | Chosen. It applies only if a gateway fell silent with the owner, so the failure of a zone's only node needs no store. |
| **The old owner sends its clients to another gateway** | Chosen too. A wrong guess costs signalling for 10 s, and no media. |

The clients' report used to be their rejoin request, after 700 ms. Both SDKs already pinged after 300 ms of silence, and that ping now says so.

## Results (3656619)

| 16 seeds each | Before | After |
|---|---|---|
| Partition, two zones: rooms taken from the side that is not cut off | 3 to 6 | 0 |
| Its mean audio loss, with members whose join waits for the store | 3.0 to 29.2% | 0.1 to 9.0% |
| Partition, three zones: the same | 0.1 to 7.8% | 0.1 to 2.3% |
| Pause of one of two zones: median of the longest audio gaps | 465 ms | 630 ms |
| Its rejoins, in all | 17 | 17 |

The pause is the price: it looks like a partition until the clients report. Its audio loss, 0.7 to 8.5%, is that of the waiting joins, and matches the partition's seed by seed.

## Wrong on the way

- A report for one room let a single client's outage release a takeover. A gateway now judges all its clients on silent owners together.
- The second standby counted its delay from the owner's silence, so both standbys took the room when the report came.
- The old owner looked for departures only within 2 s of the standby's silence. A standby that waits for the store's election acts later.

In 2 of 240 further runs, a standby with a revoked grant moved a room once more as the fault ended. No promise broke, and that is not fixed.

## When a short partition heals

An independent check ran 96 single partitions, and found needless moves in 76 of the 77 that lasted up to 2.5 s. The side that had been cut off reached the store at once, while its connections to the owners were in TCP backoff.

| Change | Runs with a needless move | Rejoins |
|---|---|---|
| A standby whose proof of majority was late waits as long again | 26 | 305 |
| And a lookup claims no room from silent holders after a late store reply | 8 | 51 |

Those we examined of the remaining 8 are claims by a lookup, of one or two rooms each. None broke a promise. The same check showed an owner without a standby that kept one client for 9 s, so an owner that cannot reach the store now sends its clients away too.

## A claim just after the heal

A client's rejoin lets a node claim a room although the store was late a moment ago. After a partition of 700 ms, the zone that had been cut off then claimed a healthy room in 6 of 100 seeds,
while its connections were still retransmitting. The claim now waits while a further peer, which does not hold the room, has been silent for under 1.7 s. That left 1 seed in 150.

After a partition of 1.8 s, 34 of 150 seeds still have such a claim, with no violation. Waiting for the next retransmission too would use most of the 5 s in which
a rejoin must succeed when those nodes have really failed. Dialling silent peers again when the store returns was not tried.
