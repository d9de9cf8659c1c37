> Commit a0b6490 has the code of this entry. That code is not in the product.

# Letting a room span nodes

[A later review](room-sections-review.md) changed the sizes of sections, their keyframes and their evidence, and has newer results.

## Problem

An all-hands of 300 needs about 700 Mbps. In `spread-all-hands.yaml` a node has 200, so the room had about 40% quality on good links while eight
other nodes were nearly idle.

## Options

| Option | Verdict |
|---|---|
| The owner negotiates every session, and drives workers on other nodes | Not built. A session would need its own standbys, epochs and failure detector beside those of the room, and the owner's control loop would do every ICE restart. |
| Sections with their own epochs and standbys, between which single sessions move | Designed, not built. A client follows only a higher epoch, and no epoch may repeat under its SRTP key. Sections would need disjoint, ordered ranges of epochs, and a session could never move back. |
| Sections of a fixed size that move as a whole | Chosen. |

A section is stored, located, replicated, taken over and moved as a room with an empty roster. Its name is longer than any room's, so no token
can reach it. The failure detector, the standbys' appointment and both SDKs did not change.

Because a member never changes section, the section is a field of the roster record. No two owners can disagree about it, and it survives the loss of
every node. Spreading and contracting in mid-call are ordinary planned moves. The price is that a room must be divided before its load is known:
a section is sized from the node's limits, and a room that fits one section cannot spread.

The gateway attaches a client to both owners. Relaying a session's signalling through section 0 would have made each rejoin depend on two nodes,
and would have needed a second way to recover a section that has lost all its holders. The gateway's lookup also places a new section.

Owners exchange whole states, five times a second and after a change. A new owner sends its state to the other sections' standbys too, so two
sections that fail together find each other without the store. Only an owner without a replica has to read a header.

## The relay

It is the [relay between partitions](room-partitions.md). A batch is encoded once, written by the worker to the existing TLS connection of each other
node, and decoded on that connection's goroutine. TCP does the repair. A UDP relay with its own keys and NACKs was not built: it would avoid
head-of-line blocking on a lossy link between nodes, but such a node is taken over anyway. Packets that have queued for 500 ms are dropped.

Every node gets every layer of a relayed sender. Senders already stop the layers that nobody needs, and in an all-hands all nodes need the same ones. The
sender's node pays for each copy: with 24 Mbps nodes and six sections, copies take most of its egress and the p5 of quality was 48%. A tree would lift that limit.

## Small rooms must not spread

At first a section could be as small as two members. Six rooms of five cameras on three nodes of 20 Mbps then spread, and the relay overran the nodes' links:

| Version | Seeds | Stall | Quality | Takeovers without a fault |
|---|---|---|---|---|
| No spreading | 8 | 0.2 to 0.6% | 53 to 58% | 0 |
| Only if a peer is less busy by a section | 8 | 0.3 to 9.1% | 22 to 48% | 3 to 7 |
| Also only the needed layers | 6 | 0.3 to 6.6% | 24 to 53% | 1 to 7 |

The first rule stayed, and a derived section now has at least 16 members, so these rooms stay whole. Tests set `sfu.section_size` instead.

The layer filter is in the commit "Let a room span nodes", and was removed in the next, together with an unsmoothed estimate of the relay's egress. With both,
the all-hands had 0.37% stall on good links, 66 rejoins and 6 moves. Without the filter it had 0.12%, 26 and 1, and without either 0.11%, 21 and 0.
Each figure is one run, and the first is from a slightly earlier base.

## A move took tiles back in time

Two full runs broke promise 2 for three and five receivers, the second just after a planned move; the first had no log. The search and 18 small runs with about 65 moves
had not. The previous owner forwards for 300 ms more, and still got the other sections' frames because its node owned a further section. It sent a keyframe and the
frame after it, and the next owner then sent that keyframe again. An owner now ignores the other sections as soon as it yields, and the second run then passed with the same move. It learns of the takeover one
network delay late, so between distant zones a small window remains; we have not seen it hit.

## What the fault search found

`search --spread` uses sections of two members, so that rooms of three to five span nodes.

| Version | Failed schedules | Cause that was fixed next |
|---|---|---|
| First | 27 of 4,200 | A new section reserved its whole size for 30 s, which refused joins in a full cluster. Each partition related the clocks by its fastest batch, so after a takeover a queued first batch made old frames look new: tiles went back in capture time, and watermarks rose too far. |
| Clock offsets from heartbeats, kept across a change of the sender's node; no reservation | 11 of about 1,800 | A new owner's first state listed no senders, so the other sections vouched for a silence. |
| Senders in the first state; other sections count in a recovering receiver's term | 1 of 1,500 | Earlier findings still failed: speech that ended with its node's input counted as silence. |
| Reports say whether a sender was speaking | 6 of 3,000 | |

Of those six, four have a node limited to 300 or 700 kbps, one has nodes of 0.2 cores, and one is a quarantine just before the run's end. Five miss
promise 3, and none another promise. The same 3,000 schedules with spreading turned off miss it three times. The seeds are 40142, 40705, 41353,
41827, 41889 and 42898.

We first left other sections out of a receiver's term altogether, since its rejoin repairs nothing there. That let a second failure, of the sender's
node, hide the first. Including them always would expose the whole room to a rejoin at every failure, so they count for 3 s after the receiver's own term starts.

The final version missed promise 3 in 3 of 2,000 schedules (seeds 61107, 61169 and 61698), each with overlapping faults, and broke no other promise.

## Results

`steadycall sim scenarios/spread-all-hands.yaml`, with no violation:

| Seed | Good links: stall, quality | Weak links: stall, quality | Keyframes a sender-minute | Rejoins of the affected |
|---|---|---|---|---|
| 13 | 0.11%, 92.4% | 1.12%, 50.9% | 19.4 | 2 of 97 |
| 14 | 0.18%, 95.8% | 1.23%, 48.0% | 16.0 | 4 of 111 |
| 7620, at db73f45 | 0.36%, 93.5% | 1.94%, 46.4% | 19.2 | 35 of 87 |
| 7621, at db73f45 | 0.31%, 95.4% | 1.93%, 44.8% | 20.1 | 13 of 101 |

The two new seeds are worse, with video gaps of 2.9 and 3.2 s at p99. We have not established whether the seeds or later commits cause that.

The report counts a section's planned move as a spurious takeover.

Where the whole cluster lacks egress, spreading changes little. `all-hands.yaml` with 100 members, 200 Mbps and 80 s had a mean stall of 0.91% before and 0.88% with an
early version, 1.90% and 2.11% for the worst 1%, and a quality p5 of 37.6% and 37.8%. We did not run it at full size.

One `steadycall load` run of the full scenario had no violation, but is invalid: the machine was shared, and the generator fell behind. Good links had 1.12% stall and
86.9% quality in it. A valid run of an early version with 60 members on 50 Mbps nodes had 0.29% and 70.1%, against 78.7% in `sim` and 76.2% there without any limit.
A valid run of db73f45 on an idle machine (seed 7630) had no violation. Good links had 0.30% stall and 81.7% quality, and weak links 1.42% and 52.3%.
Its longest video gap was 3.8 s, four of 90 affected clients rejoined, and a core carried only 70 participants.
The delay of the hop between real nodes is not measured. In `sim` it adds 10 ms, which is also the simulator's time step.
