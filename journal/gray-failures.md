> Commit a0b6490 has the code of this entry. That code is not in the product.

# Nodes that run but serve badly

## Problem

A node that lost a quarter of its packets kept its calls, and one behind a wrong firewall rule kept rooms that no client could reach.
A venue whose link collapses looks the same from inside the node, and must move nothing.

## Options

| Option | Verdict |
|---|---|
| Compare the node's loss with its peers' | Not built. One large meeting at one venue would empty a healthy node. |
| Measure loss between nodes | Not built. It misses a fault on the clients' side of the node. |
| **The owner and a standby check the same clients at the same time** | Chosen. Both send ICE keepalives anyway, so it costs nothing until the owner's are late. |

## What went wrong on the way

- A check that an ICE restart replaces gets no response. Counting it gave healthy owners 8 points of false loss after a takeover.
- The owner counts a collapse at the clients one report before the standby. With 64 clients, that alone was significant. A verdict now needs a second, independent sample.
- Workers that lack CPU answer checks late. In `cascade.yaml` three such nodes emptied themselves onto the others, with 37 moves. Overload now cancels a comparison, and there were none.
- A rate limit far below the traffic silences the heartbeats in 200 ms, before enough checks are counted. A node that is taken over while its process runs now blames its network without further evidence.
- That rule also blamed a first standby whose second had taken the same room at once. Among 100 real nodes, 11 healthy ones then moved 500 rooms. A room that has just been inherited no longer counts.
- On separate machines a node returned after a minute although it still lost 25%: only replies 150 to 600 ms late counted as signs of loss. Any over 60 ms count now.
  Its peers then appointed it as their emptiest standby, timed it out and appointed it again, 25 replacements a second in all. A peer whose replies stall is now chosen last for a minute. Neither fix has run on separate machines.
- A healthy node with seven clients was quarantined in the fault search for 12% against 1%, and one with three for 32% against 2%. Each is one client's share. Probably its standby
  was appointed during a standing queue, and took that for the normal round trip. The excess must now exceed 1.3 clients, so a node with five or fewer cannot find a loss of 25%.
- When all nodes were starved, the last to recover gave up its rooms afterwards. Stalls now count only while they last and the peers have none.
- A standby that could receive and not send counted as protection for 30 s, and a drain chose it. Only a response to its own check counts now.

An empty node cannot test its bandwidth, so it returns on a timer. Late replies from most peers prolong that, which covered the whole loss in every simulation.

## Results

`steadycall sim scenarios/gray-failures.yaml`, with and without `--no-faults`:

| Seed | Empty after 25% loss, all by planned moves | After the rate limit, mostly by takeovers | Worst-1% stall | Without faults |
|---|---|---|---|---|
| 7101 | 1.9 s | 0.4 s | 4.12% | 3.64% |
| 7102 | 2.0 s | 0.5 s | 3.09% | 3.23% |
| 7103 | 3.0 s | 0.6 s | 4.16% | 3.07% |
| 7104 | 2.8 s | 0.3 s | 2.85% | 2.66% |
| 7105 | 2.3 s | 0.4 s | 3.34% | 3.02% |

No room moved without a fault. Seeds 7102 and 7105 each had one violation of promise 2, when a long replay of a fallback stream met the rate limit.
Such replays have been capped since, and both seeds then kept every promise through that fault.

One `load` run at `--scale 0.6`, on a busy machine, emptied both nodes within 3 s by planned moves, with no rejoin or violation and a worst-1% stall of 3.4%.
Detection depends on the number of clients: a node with 24 took 5.0 s. A node firewalled from its start lost its rooms 2.2 s after their joins.

## A moderate rate limit

With `--seed 7106 --scale 0.6`, the limit was close enough to the traffic that congestion control hid it within a second. The excess fell to 1 to 8 points, three
comparisons cleared the node, and it was empty only after 10.0 s. Three receivers missed promise 3, with a tile paused for 4 to 8 s. Counting repeated first excesses would have
found it after 2.4 s, but a venue's repeated outages cause those too. The missing signal is a simultaneous fall of the estimates on good links.

At 850ec12 the same seed fails differently. The first comparison finds the fault, but too late:

| Time after the limit | Event |
|---|---|
| 0.6 s | A comparison starts. Its first round has 62 clients. |
| 1.2 to 1.6 s | Only 14 to 18 clients count as connected in comparable rooms. |
| 2.2 s | All 62 count again, and the owner reaches the minimum of 30 checks: 11 of 41 are late, against 1 of 116 at the standbys. |
| 3.2 s | The second sample confirms it with 39 of 212 against 7 of 267, and the quarantine starts. |
| 3.6 to 4.1 s | The paused tiles of three receivers on good links resume. They miss promise 3, since none rejoined. |

Treating a second first excess within 5 s as a verdict was tried. The quarantine started at the same instant, because this run has only one comparison.
No fix was made then. The last tile resumed 0.8 s after the quarantine, so the verdict would be needed by about 2.2 s. Only dropping the second sample gives that
directly, and it is what protects a healthy node from a venue's outage.

### The fix: hold the watermark, whatever the verdict

That seed later passed by chance, so I swept small runs instead: three nodes with 3 to 21 rooms, and one fault each. Limits just under the node's traffic missed promise 3
in 16 of 64 runs, and 60% loss in 2 of 48. No verdict can be both safe and early enough, and a lone node has nowhere to move a room. So a quick, uncertain signal now feeds the beacon.

Each session reports five times a second whether it has lost more media than its link usually does. If over 40% have, the node has a *shared loss*, and the
video watermark passes no tile that has stopped since. A false alarm costs an ICE restart, and only for a receiver whose tile stays stopped.

| Step | Runs with a miss, of 80 hard ones |
|---|---|
| Each worker votes, and holds only tiles that a sender has frozen | 12. The loss had also lowered the receivers' estimates, which paused their tiles. One worker's few weak links gave false alarms. |
| The node votes, holds paused tiles too, and a new owner continues that for 1.8 s | 11. The watermark had probably passed a paused tile before the vote. |
| The beacon lists a paused tile for its first second, beside other fixes to the beacon | 0; 16 of these runs had a different fault |

New seeds then missed in 4 of 264 runs, all at 60 or 75% loss, in tiles that the node was still sending. The delivery term in [watermarks.md](watermarks.md) came after that.
With it, 330 runs on new seeds had no miss. The price is ICE restarts: for a tenth of the affected clients at 25% loss, and up to four fifths at 60%.

Those runs ended 7 s after the fault, which hid a further miss. In two `load` runs the limited node kept its rooms for 7 and 19 s, and 1 and 4 rejoins did not restore video
within 5 s. So a room now moves by itself when a client rejoins during a shared loss, if the recent comparisons together favor the standbys. Requiring only that the standbys' checks
were good moved a room during its venue's outages, and was dropped.

On twelve nodes with one small room of weak links each, and no fault, two lossy sessions were enough for 0 to 15 rejoins in two minutes. Forgetting a brief loss after 1 s left 0 to 14, requiring
one more session 0 to 7, and both 0 to 2. When 54 weak links all collapse together every few seconds, there are 4 to 116 ICE restarts a minute, where three of those seeds had had none.
Stall was no higher there, and one run in four moved a room.

`ProbePath` was a smaller cause: the retransmission of a lost check did not count as a trial. Counting it took the median time to empty a node at 60% loss from 2.7 to 2.2 s.
A node with up to twelve clients now moves its rooms on trial, without a quarantine, after 2 s of heavy loss.

## False quarantines behind a queue for each flow

On ten machines, the tunnels into one generator delayed each node's packets in proportion to its traffic. Owners had 15 to 63% of late checks and their idle standbys 2 to 6%, with
almost no loss. That gave ten quarantines in 150 s. An office with fair queueing would look the same.

- A verdict now needs lost media too. So a fault that only delays packets, by less than the takeover's timeout, is no longer found.
- Lost media also starts the comparison, which replaced the statistics of keepalive checks.
- A room that has moved for loss is no evidence against its next owner for 20 s. Two minutes caused the delay of 19 s above.
- Findings had waited for a vacancy among the permitted third, and then displaced a node that was already empty. A finding now acts at once or is dropped.
- A node that is taken over alive blames its network only if it has seen a shared loss. One that had been cleanly isolated used to quarantine itself on its return.

## Results with these changes

These `sim` runs precede the delivery term and the move after a rejoin. None had a violation, a refusal or a needless takeover.

| Seed | `gray-failures.yaml`: empty after the loss | After the rate limit | Worst-1% stall | Without faults | `distant-zones.yaml`: gap at p99, audio / video |
|---|---|---|---|---|---|
| 7111 | 1.7 s | 0.3 s | 2.82% | 2.65% | 554 / 819 ms |
| 7112 | 1.9 s | 0.3 s | 3.19% | 3.13% | 874 / 1,188 ms |
| 7113 | 2.0 s | 0.4 s | 2.67% | 2.19% | 679 / 1,079 ms |
| 7114 | 1.9 s | 0.4 s | 2.86% | 2.84% | 587 / 1,108 ms |
| 7115 | 1.6 s | 0.4 s | 2.74% | 2.40% | 641 / 1,088 ms |

With the final rules, 180 small runs of 11 s after the fault had no miss, nor had three `load` runs of `gray-failures.yaml --scale 0.6` on a busy machine, with seeds 7121 to 7123.
The lossy node was empty within 3 s. The limited node's last move came after about 2, 18 and 3 s, so the goal of 5 s is missed there. Worst-1% stall was 3.45, 8.75 and 2.85%,
against 2.92% for the first seed without faults. An earlier `load` run of `distant-zones.yaml` at that scale had no refusal or needless takeover, and gaps of 663 and 1,044 ms.

## The first run on separate machines

Commit 7884971 ran once on nine forwarding machines of four cores in three zones, three machines with a store and a gateway each, and eight generators.
The scenario had the rooms and links of `peak.yaml`, 999 participants and 150 s. Every promise held, no client needed a new session, and every takeover followed a fault.

| Fault | Affected | ICE restarts | Audio gap p99 | Video gap p99 |
|---|---|---|---|---|
| Process killed | 110 | 0 | 380 ms | 651 ms |
| Process paused for 8 s | 126 | 3 | 603 ms | 1,082 ms |
| Power loss | 182 | 6 | 674 ms | 929 ms |

A node that lost 25% of what it sent gave up its 27 rooms within 2.3 s. The report calls those moves spurious takeovers, since it was not told of that fault. Worst-1% stall was 4.4%.

The logs showed two defects: the quarantine ended after 60 s although the loss went on, and owners then replaced standbys about ten times a second.
Both were fixed afterwards, and the run was not repeated.
