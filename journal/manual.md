# A shorter manual

**Problem.** At commit d93dedd9 the manual had 26 pages and 50,000 words, and the changelog 7,400. Each change had added its conditions to a page, so a newcomer met the rules of takeovers before a first call.
Figures stood on ten pages, some from earlier designs. Journal entries that name a page which is gone mean that commit's.

| Option | Words | Verdict |
|---|---|---|
| Keep the pages, and add a guide | 51,000 | Nobody finds the parts that matter. The pages on mechanisms repeat the code's comments, and go stale. |
| The nine pages of commit a0b6490 | 13,600 | The right structure. They have no guide or known issues, and predate regions, generations and audiences. |
| **Twelve pages by reader, and reference beside its code** | About 18,500 | Chosen |

What went where:

- The constants and reasons of placement, failover, media and transport were already in their packages' comments, which I sampled. `docs/internals.md` keeps an outline, and five package comments gained the rules that span files.
- The definitions of the promises, of the report's keys and of the testbed's models are in `doc.go` files under `internal/testbed`. The scenario format is `scenarios/README.md`.
- The SDKs' tables repeated their doc comments. The events' meanings moved to `web/sdk/events.js`.
- Known issues with one cause share a row. Every test is still named.
- The figures that left the manual are below, unless another entry has them.

The protocol, the known issues and operations are 45% of what remains. Each sentence there is a rule that a client or operator needs, or an open bug.

## Separate machines

`scenarios/full-peak-regions.yaml` has three regions 90 to 200 ms apart with 0.2% loss, audio in every room, and one 180p camera in a quarter of the rooms.
A surge brings 28% of the participants in 10 s. Then nodes are killed, isolated and hung, the store's leader and a gateway are killed, and Europe is cut off for 45 s.

Every process has its own virtual machine: 2 or 3 cores for a node, and 8 for a generator and for the one node that collects over 120 rooms.
Each generator runs one shard, and `steadycall merge` checks the promises. The machines lose up to 79% of their CPU time to other guests,
their speeds differ by a factor of two, and their traffic passes through user-space tunnels. So these runs say nothing about cost.

Each column is one run. **Both are invalid**, because generators fell behind and their networks delayed packets by seconds.

| | 400 nodes, of which 395 started | 180 nodes, after the fix |
|---|---|---|
| Participants, and for each generator | 74,780; 970 | 33,177; 550 |
| Generators with over a fifth of their probes late or lost | 23 of 77 in the surge | 3 of 60 |
| Nodes that reported a media fault | Over 260, and nearly all falsely | 4 |
| Planned moves | 29,155 | 311 |
| Never admitted / refused at first | 2,679 / 1,400 | 0 / 5, after the region's loss |
| First audio in the surge, p99; the goal is about 2.5 s | 128 s | 3.1 s |
| Crash of the large node | Not tested: it was empty by then | 143 rooms; gaps at p99 of 569 and 850 ms; 3% rejoined |
| Seven silent failures: audio gap at p99 | | 548 to 1,045 ms |
| Loss of the region: the median node's audio gap, p50 / p99 | | 0.9 / 1.3 s; over 1.5 s at p99 for 20 of 57 nodes, and up to 12 s |
| Rooms taken from nodes without an injected fault | 5,385 | 994; all but 116 from nodes that had lost 30% of their CPU time or more |
| Mean stall / audio loss | 61 / 53% | 2.5 / 2.3% |
| Calls without media at the end | 30,611 | 18 |
| Other violations | Many, of promises 1 to 4 | Promises 2 and 4, and unread rosters, on six generators with late or lost probes |

Of the 18 calls, 13 waited for a claim while the store's writes timed out, from 10 s after the region's loss until the end. The cause of that is not known.

## A region that is cut off

`region-loss.yaml --duration 105s --seed 8523`.
The first column has the two valid runs of three. In the second, the fault is `isolate-peers` and **all three runs are invalid**: in two, one or two joins still waited 10 s after the repair, and in one the generator fell behind.

| Figure | The region is lost | It is cut off from the others | Goal for a loss |
|---|---|---|---|
| Affected receivers that rejoin / need a new session | 92 to 94% / none | 20 to 29% / 2 to 8% | New sessions under 1% |
| Gap at p99, audio | 1.8 to 1.9 s | 0.9 to 1.1 s; longest 5.1 s | 1.5 s: **missed** |
| Gap at p99, video | 2.3 to 2.9 s | 1.5 to 2.6 s; longest 5.4 s | 3 s |
| First audio at p99, for joins 10 to 20 s after the fault | 2.89 to 2.96 s | 7.3 to 7.7 s | 3 s |
| Participants refused at least once | 2 to 4 | 57 to 59 | |
| Needless takeovers | 0 | 1 to 10 | 0 |

## Browsers

These predate the fallback stream. An experiment whose driver is not in this repository read the displayed pixels of four Chromium clients, in four runs of 90 s.
From a good link to a weak one, the picture was still for these shares of the time, pauses included:

| Server | Still picture |
|---|---|
| Steadycall at commit `7f5a4ee`, at a median delay of 448 ms | 4.3% |
| LiveKit, defaults | 40.8% |
| LiveKit with VP9, `use_send_side_bwe`, `sync_streams` and a minimum playout delay of 300 ms | 16.1% |

`test/browser/experiments/downlink.js` steps one receiver's downlink between 300 kbps and 5 Mbps, with 5% loss. It had 0.8 to 1.8% frozen and 22 to 23% paused in Chromium, against 41 to 48% frozen for LiveKit.
The other figures of that experiment and of `takeover.js` are in [results-7f5a4ee.md](results-7f5a4ee.md).

## Capacity

These predate the fallback stream.

    bench/capacity/run.sh EXPERIMENT...

| Experiment | Result |
|---|---|
| `paired-2-120`, `all-hands` | Two cores hold 120 rooms and as many as standby, or one room of 300 on lossy links. |
| `single-8-400` | Eight cores carry 73% of eight times one idle machine's core, and 97% of eight unrelated nodes. |
| `audience-4-1-1000` | A receiver in a room of 1,000 costs about as much as in rooms of six. |
| `join-burst` | 504 joins in 1 s leave the running calls at 0.06% stall. |
| `takeover-2-98`, `takeover-2-150` | A survivor at 1.3 times the default limit has 70% quality and 0.3% stall. At twice the limit it has 30 to 40% quality and 3 to 18% stall. |

## Hosts

Until every member has been told, in six runs of `go test ./test/process -run '^$' -bench Moderation -benchtime 1x` on 32 cores, with members that have no media:

| Request | 6 members | 1,000 |
|---|---|---|
| For one member or the room, or a data message | 4 to 7 ms | 7 to 19 ms |
| For all members | 5 to 8 ms | 120 to 217 ms |
| A hand from each | 9 to 11 ms | 159 to 251 ms; once 545 |
| A reaction from each | 252 ms | 261 ms |

## Other links

One `sim` run each, with the scenario's own seed. The traces of `recorded-links.yaml` are not in the repository, and its row is of commit `2b9866a`.

| Scenario | Link | Stall | Audio loss | Quality |
|---|---|---|---|---|
| `recorded-links.yaml` | Twelve 3G traces, while above 300 kbps | 2.0 to 7.5% | 0.5 to 5.2% | 47 to 71% |
| `rfc8867.yaml` | 5.1, variable capacity | 0.7% | 0.1% | 62% |
| | 5.2, two flows | 0.3% | 0% | 79% |
| | 5.3, congested feedback | 0.1% | 0% | 100% |
| | 5.4, three flows | 0.2% | 0% | 77% |
| | 5.6, a long TCP flow | 11.7% | 0.4% | 12% |
| `difficult-links.yaml` | 3 s buffer | 3.5% | 2.1% | 71% |
| | 20 ms buffer | 2.0% | 0.4% | 67% |
| | Steady policer | 3.5% | 0% | 69% |
| | Swinging policer | 12.4% | 0.3% | 51% |
| | 10% reordering | 2.9% | 0.6% | 62% |
| | 50 ms jitter | 5.4% | 2.4% | 64% |
| | Loss in bursts of 8 | 5.0% | 1.1% | 59% |
| | TCP flow for half the run | 7.2% | 4.0% | 55% |

Beside a TCP flow, frames are late whenever its queue is nearly full, and the call keeps well under half of the link.
