# The whole town hall

**Problem.** With [the audience](audience.md), `global-town-hall.yaml` had never run whole. A shortened run refused 184 of 10,000 and stalled for 8% of the time.
A room had no limit on its chat, and the fault search drew no audience.

## The simulator

A room ran on one thread, at 4.6 ms for each member and second. The profile is flat: clients 56%, workers 35%, control plane 7%.
So a room of over 500 now has 32 shards, which exchange datagrams between the phases of a window. Smaller rooms keep their results, and so do the saved schedules.
A datagram between nodes then always waits for the next window, where before about half did. The whole scenario took 46 minutes on four busy cores, 120 of CPU, and about 16 GB.

## Where sections open

| Limit | Evidence | Change |
|---|---|---|
| The writer watched 3 nodes in each other region | The refusals | It watches two more than it has sections there |
| A section opened only when the last was full, and its joins waited | At 33 joins a second, a section of 166 lasts 5 s | One opens when the joins of the last 2 s would fill the region's space. It stays open during the surge; at first it closed after 2 s and opened again. |
| The writer knew only its cell | The first whole run used 32 of 56 nodes, with up to 498 members on one | Its cell widens to two nodes for each section |

The third was a surprise: a cluster of 56 splits if 32 of its nodes share one bit. Two other designs were compared on paper.
A gateway could place each section, since it sees every node, but that needs a new message and a second path for failed openings. A peer could pass the request on, but it knows only its own cell, which is usually the writer's.

`sim`, seed 24, one run each. The second run was made after reading the first, so it is tuned on the scenario. The first two changes were measured only together.

| 10,000 members | Whole, without the wider cell | With it, the first 66 s |
|---|---|---|
| Admitted; violations | All; 0 | All; 0 |
| First audio at p99 | 2,573 ms | 2,393 ms |
| Nodes that were asked for a section; requests for 62 sections | 31; 90 | 54; 62 |
| Quality on good links: mean, p5 | 89.2%, 62.5% | 96.8%, 93.1% |
| Delay p95 between good links in a region | 160 ms | 85 ms |
| Mean stall; without the start of tiles | **1.74%**; 1.37% | **1.61%**; 0.85% |
| Rejoins without a fault | 88 | 82 |

The mean stay is 80 s in the first run and 36 s in the second, so the start of tiles weighs twice as much there.

## On sockets

`load` of copies with fewer members and one chat message a second, on 32 AMD EPYC vCPUs that also ran the generator. One run each, before the wider cell.

| Members | Admitted | First audio at p99 | Mean stall | Chat to good links at p99 | Members a core | Rejoins without a fault | Violations |
|---|---|---|---|---|---|---|---|
| 1,000 | All | 2,631 ms | **1.04%** | 709 ms | 218 | 2 | 0 |
| 2,000 | All | 2,614 ms | **1.18%** | 775 ms | 232 | 8 | 0 |
| 3,000: invalid, the generator was up to 3 s behind | All | 2,631 ms | 13.3% | 4,961 ms | 246 | 1,056 | 33, on promise 3 |

## The stall

At 1,000 members in `sim` it is 0.86%, and 0.29% on good links.

| Cause | Points | Remark |
|---|---|---|
| A weak downlink's rate collapses | 0.50 | That alone is the whole goal. It is the stall of [any room](collapse-tail.md). |
| A tile starts | 0.25 | Without the first 2 s after each sender's join request, the stall is 0.65%. The cameras join during the same minute as their viewers, and a tile counts while its sender connects. |
| Failovers | 0.05 | |
| All others | 0.08 | |

## A limit on chat

Each member may send 50 messages a second, and each costs a delivery to every member. The limit is 100,000 deliveries a second, as for unreliable messages.
It covers only messages to over 500 recipients, so that smaller rooms behave as before.

| Option | Against |
|---|---|
| The owner queues messages | At 10 a second, the 4 MiB that may wait are hours of delay |
| It closes the connection, as for the sender's own limit | Each resume is a commit, and the message returns, so a sustained excess becomes a storm of resumes |
| It skips the refused sequence | If the refusal is lost, the repetition is acknowledged although nobody has the message |
| **It refuses one transmission, and the sender drops a message that it has sent only once** | Needs a new SDK. Earlier ones, and repetitions, get the close. |

`GET members` already read in pages, and shared a read among concurrent requests. But polling kept one read of 20,000 records in progress at each gateway.
Pages would need a snapshot that outlasts a request, so a large read is followed by a pause instead. Its cost on a real store was not measured.

## The search

`--audience` adds up to three viewers to each room, and promotes, demotes and removes them around the faults. The checker requires each client's form of a change of role, a request behind it, and its effect in later reads.
With `--requests`, it ran 100 plain schedules, 350 with `--spread`, 250 with `--extended`, 120 with `--regions` and 150 with `--spread --extended`. None showed a fault of the product.
Seed 2217 of `--extended` showed one of the checker: it took a viewer's unlogged leave for a requested one, although the room's end had come first.

## What remains

1. The stall, above. The whole scenario has not run with the wider cell.
2. Rejoins without a fault: 5 among 1,000 and over 80 among 10,000. In the log they are ICE restarts on the same session. Those among 1,000 report silence, like [the collapses of any room](rejoin-margins.md).
   Most among 10,000 report late video, and come in bursts, mostly in the newest sections. A copy with 600 members, three quarters on weak links, who join over 15 s on `{us: 4, eu: 4, in: 3}` without faults, has 24 in 60 s.
   22 of those members joined between 8.9 and 11.2 s, on good links too, and rejoined 3.2 to 4.9 s later. So a first session's video watermark seems not to rise for a while. What holds it is not traced.
   In the first whole run, 150 members of one section also rejoined 1.5 s after its planned move off a crowded node.
3. Each new section makes its node a worse standby, so about 200 standbys are replaced during the joins. That stops with them.
4. No run has killed the writer of 10,000, and none with packets has had chat among 10,000. A member's signalling at that size is known only from the benchmark.
5. A client's version stands still while only the audience changes. After 1,024 such changes, its next resume or takeover costs a snapshot of the listed members.
6. A promoted member sends no media in the search. `GET rooms` has no count of the audience.
