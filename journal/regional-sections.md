# A section in each region

## Problem

With [placement alone](regions.md), a room with members on several continents lived in one region. In `global-peak.yaml` the worst 1% stalled for 7.3% of the time, against a goal of 2.5%.
Falls of a weak downlink's rate were 4.2 points of that: the node learns of a fall one round trip late, and that round trip was up to 360 ms.

## Options

| Option | Verdict |
|---|---|
| One node, in the region with the least root mean square round trip | Kept as the fallback, where the relay port is closed or the member's region is full. |
| A section in each region with a member | Chosen. It is one condition in `Hub.AdmitMember`. |
| Sections only for weak links, or only beyond some round trip | Not built. A member cannot change its section, and its link is unknown at the join. Good links gain the most delay. |

`sim`, seed 21, 85 s, with only the rooms that span regions: `global-peak.yaml` with `count: 45` and `spanning: 100%`, 258 people. Nothing was tuned on it.

| | Placement | Sections |
|---|---|---|
| Stall: worst 1%, mean | 7.50%, 1.09% | 4.08%, 0.77% |
| Of the worst, falls of the downlink | 4.94 | 2.02 |
| Audio loss, worst 1% | 8.24% | 4.94% |
| Quality on weak links | 49.2% | 55.5% |
| Delay p95 between good links: within a region, across | 190, 170 ms | 70, 155 ms |
| Planned moves | 16 | 0 |
| First audio at p99 | 2,248 ms | 2,944 ms |

`load scenarios/global-peak.yaml --duration 85s --seed 9263`, a new seed, 942 people on 32 AMD EPYC vCPUs, at a766bce3. Placement is the same commit with that condition off.
The runs alternated. Starred ones waited 134 to 635 s for the host's CPUs, and the others under 3 s. None had a refusal, a violation or a needless takeover.

| | Placement | Sections |
|---|---|---|
| Stall, worst 1% | 11.26\*, 7.85, 8.39% | 5.45\*, 4.20, 6.55\*% |
| Stall, mean | 1.17, 0.83, 0.92% | 0.88, 0.56, 0.64% |
| Audio loss, worst 1% | 9.54, 6.31, 7.35% | 4.81, 3.26, 5.68% |
| Delay p95 between good links, within a region | 165, 150, 150 ms | 95, 80, 80 ms |
| The same, across regions | 210, 185, 185 ms | 195, 170, 175 ms |
| First audio at p99 | 2,916, 2,411, 2,742 ms | 2,875, 2,517, 2,669 ms |
| Gap p99, audio | 539, 498, 513 ms | 387, 354, 363 ms |
| Gap p99, video | 1,158, 1,104, 1,121 ms | 1,332, 1,252, 1,414 ms |
| Rejoins without a fault | 21, 8, 4 | 6, 1, 1 |
| Participants a core | 183, 255, 270 | 156, 198, 175 |

Both delay goals are met, and the stall goal is not. On a quiet host, sections cost about 30% more CPU, for the relay and the further holders.
The video gap is longer, probably since a new owner's own receivers must subscribe across regions; that is not traced.

Two single runs at earlier commits, on a quiet host: 3.74% for 85 s with seed 5102, and 3.19% for the whole 300 s with seed 5103. Of the 3.19, 1.62 were falls of the downlink and 0.71 failovers.
That run had the [11 violations](sections.md#the-misses-of-promise-3) whose fix also halved the stall from failovers in `sim`. The whole scenario has not run in `load` since.

A room within one region runs as before: a scenario with a partition between zones printed the same log and report before and after sections were turned on. `peak.yaml` itself was not timed again.

## What it costs

**The first join in a region.** It waits for the section's claim, and its media for the section's commit: three more transactions with a store that spans continents.
The new owner now reports to the writer unasked, which saves one round trip. Its timeout grows with the round trip, since at 1 s the writer asked a second node for every section in the farthest region.
Committing the join during the claim would save one more transaction. It was not built: the section would hold the others' watermarks for about 0.9 s, which is a rejoin in a silent room.

**A partition between regions.** On one node such a call went on, since clients reach every region. Sections lost each other until the partition ended.
So a far standby now takes a section of a spanning room on the store's or a majority's proof alone. Rooms within one region stay where they are.

**The loss of a region.** Its rooms are taken once a client reports silence. Members from elsewhere used to do that within 0.4 s, and now are in their own sections.
Both SDKs therefore dial another gateway after 500 ms of silence instead of 700.

The scenario of `region_faults_test.go`, with 12 rooms of four of which half span regions:

| | Partition for 10 s: longest audio gap, rejoins | Loss: median and longest audio gap |
|---|---|---|
| Placement | 179 ms, 0 | 649, 738 ms |
| Sections | 10,189 ms, 28 | 1,558, 1,655 ms |
| With both changes, in a first version that dialled after 300 ms | 795 ms, 8 | 688, 1,341 ms |

The 300 ms broke the SDK's tolerance of a gateway that answers in 500 ms, so it became 500.
With nodes in only two regions there is no majority, and the standby waits for the store's election. The browser test then had gaps of 0.5 to 3.0 s in three runs on a busy machine, and 0.5 to 1.1 s in four with three regions.

## The relay port

An upgraded cluster may not pass UDP between its nodes, and every call across regions would then have been split.

| Option | Verdict |
|---|---|
| An alert on missing reports | It exists, but fires only after a call is split. |
| A join waits for the new section's first report | It adds 1.5 round trips to every opening. |
| An echo to the datagram's source | It does not test the sender's own advertised address. |
| Each node asks its peers for a datagram, over the cluster connection | Chosen. It tests both directions before any call needs them. |

The requests accompany heartbeats. As messages of their own they shifted the simulator's random numbers, and with them every saved schedule.
A node tests only its own peers, so a fault between two further sections still shows only as `SectionsUnreachable`.

## What went wrong

- Each section reserved a whole section's capacity, up to 250 members, for one member abroad. It now reserves half of the room's hint, or the room's size.
- `Hub.fitsOneSection` counted the room's own growth as a surge at the peers, which admission does not. A room of 300 then spread although it fitted.
- With the proof alone, a far standby took a section 45 ms after the near one had, at one node's crash. It now needs the owner's whole region to be silent.
