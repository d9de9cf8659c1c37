# What distance adds to the stall

## Problem

`global-peak.yaml` had a worst-1% stall of 4.2 to 6.6% in `load` for 85 s, against a goal of 2.5%, while `peak.yaml` had 2.0%. The suspects were the relay's loss, keyframe requests across regions, repairs for distant viewers, and faults.

## Measurement

Two runs of `sim` at d93dedd9 with the same people, links and crash: `global-peak.yaml` with `spanning: 100%`, `--scale 0.2 --duration 85s --seed 1`, 195 people.
In "near" the regions are 2 ms apart without loss, so it has the same sections and relay. The table has the mean stall of the 74 weak receivers, in %, since the worst 1% is one person.

| Cause | Near | Distant | Distant, after the change below |
|---|---|---|---|
| A fall of the receiver's downlink rate | 0.73 | 1.14 | 1.09 |
| The start of a tile | 0.15 | 0.48 | 0.36 |
| The crash | 0.03 | 0.09 | 0.04 |
| A sender's uplink | 0.06 | 0.08 | 0.06 |
| Loss on the downlink | 0.03 | 0.06 | 0.05 |
| Late at the node, which includes the relay's loss | 0.03 | 0.05 | 0.06 |
| A wait for a keyframe | 0.00 | 0.00 | 0.00 |
| All | 1.03 | 1.92 | 1.69 |
| Worst 1% | 3.33 | 6.81 | 6.64 |

The relay's loss and the keyframes explain almost nothing. Two causes explain five sixths of the difference.

**Falls of the rate.** A frame is on time for 400 ms from its capture. The relay adds only the path's 45 to 100 ms: the p95 between good links is 155 ms across regions and 65 within one.
Between weak links it is already 335 ms within a region, so that path takes most of what a queue could use, and the same fall makes frames late for longer. The node's deadlines already count from the capture.
What is left is to send less to a receiver with distant senders, at the exchange rate of [the stall budget](stall-budget.md). That was not tried.

**The start of a tile** counts from the subscription, which follows the roster. It is a fixed cost, so it weighs 3.5 times more in 85 s than in the scenario's 300 s.
Even "near" misses the goal in 85 s. In a trace, a member in a further section got its offer 230 to 370 ms after `joined`: it waited for the section's commit, and its gateway for a lookup in the store.

## Options for the start

Mean stall of a starting tile in `sim`: 16 rooms of 3 to 8 in three regions, half on weak links, 13 s, seeds 1 to 4, 1,090 tiles. These seeds chose the design.

| Change | All tiles | A new sender in another region, good links |
|---|---|---|
| None | 334 ms | 400 ms |
| The writer names the section's owner to the gateway | 340 ms | 396 ms |
| **That, and the section stores the join while the writer does** | 261 ms | 244 ms |
| Also subscribe to other sections during the handshake (1f17692c, reverted) | 259 ms | Not concerned |

The first gains nothing alone, since the commit takes as long as the lookup. The second was not measured without it.

The feed now has the writer's staged joins. That is safe because no gateway attaches a member to a section before the room's commit, so a join that never commits has no session, and the next feed removes it.
A staged replacement is left out, since a roster holds an identity once. Serving a member before the section's commit was rejected: its exposure records would not cover that member.

The remaining 244 ms are the path to the new sender, its handshake and the path back. Within a region the same steps end under the 200 ms from which a gap counts.

## Under load

`load scenarios/global-peak.yaml --duration 170s --seed 7431`, a new seed, 870 participants on 32 AMD EPYC vCPUs. **One run of each**, without a violation, and each waited about 2 minutes in all for the host's CPUs.
The later commit also has other work of the same period, so the gain is not that of this entry, whose share is in the tiles' mean.

| Stall, % | d93dedd9 | c6d48e06 |
|---|---|---|
| Worst 1% | 4.56 | **3.37** |
| Of that: falls of the rate, tile starts, faults | 3.27, 0.33, 0.20 | 2.20, 0.39, 0.24 |
| Mean, and that of tile starts | 0.50, 0.087 | 0.46, 0.077 |
| Needless takeovers, not traced | 13 | 0 |

The goal of 2.5% is missed. `sim scenarios/peak.yaml --scale 0.15 --duration 70s --seed 3` prints the same report before and after this change, and those of [the reports of silence](silence-reports.md).

## The large meeting

Its miss is not caused by sections. `large-meeting.yaml` with 150 members, no faults, 60 s, seed 1:

| | Worst 1% | Weak mean | Of that, falls of the rate |
|---|---|---|---|
| One node | 3.22% | 0.78% | 0.65 |
| Sections of 30 | 3.31% | 0.89% | 0.68 |

A speaker view has a large tile, and so no stall budget.
