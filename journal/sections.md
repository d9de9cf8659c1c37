# Rooms that span nodes: the control side

This replaces the control side of [room-sections.md](room-sections.md). [relay.md](relay.md) has the media side.

## Problem

A room lived on one node, so `large-meeting.yaml` could admit at most a quarter of its 1,000 members. Commit a0b6490 divided rooms into sections, but on a control plane that confirmed by timeouts.
Rules A to F now ask that every confirmation follows a commit, and that every dropped holder leaves an exposure record. The aim was to get that for sections without a second set of rules.

## Design

**A further section is a room.** It has a name that no token can have, a header, a stored roster, an owner and standbys. Its roster is the room's records of that section, with the room's member IDs and its own versions.
So claims, takeovers, drains, moves between regions, exposure records, tombstones, generations, backups and the cleanup apply to it unchanged. Section 0 is the room itself, and its owner is the writer.

| New rule | Where |
|---|---|
| The writer feeds each section its committed members, as a whole state with a position: creation time, epoch, revision. The section commits the difference, and never returns to an earlier position. | `spread.Hub`, `spread.Follower`, `Writer.StageFeed` |
| The room's header lists a section no later than its first member. It unlists it once the section has committed an empty roster without an unacknowledged leave. A room that lists one is not released, and its absence is not answered from the header. | `Hub.closeIfEmpty` |
| A restriction is also enforced by each section that may serve one of its members, with that section's own ledger. The writer passes on the clients' acknowledgements. A section with none of those members, and no unsettled leave of the identity, is not asked. | `spread/restrictions.go` |
| An exposure record with one member is not harmless in such a room, since its node could still relay. | `Ledger.hasSeveralMembers` |
| A section that its room's header does not list ends its members. | `Follower.verifyListing` |
| A member times out only if its section reports it absent. | `remoteMember.IsConnected` |
| The gateway attaches the client to both owners. It repeats the latest subscription, update, answer, rejoin and leave to each owner of the section. If the writer has not answered a resume after 250 ms, the section's acceptance gives a provisional `joined`. | `gateway/section.go` |

The writer also passes each section's relay endpoint and senders to the others. A new owner announces itself through the relay, so a takeover needs neither the writer nor the store.

A room stays whole up to its node's participant limit, or 3 Mbps of egress for each member. A larger size hint divides it from the start. A section has a quarter of that limit or half of that egress, from 16 to 250 members.
A join takes the first section with space in its region. Otherwise the writer has its least loaded peer there claim a new one, and the join waits for that.

**Cost.** A room with one section sends no message and draws no key. In a further section, a join, leave or update is stored twice, and first media waits for the second commit.

## Options rejected

| Option | Why not |
|---|---|
| A section with an empty stored roster, as at a0b6490 | A claim without a replica cannot tell who has left since its predecessor's last state, so it would call a removal enforced that a dropped holder lacks. The writer would have to keep those leaves for it. |
| One ledger at the writer, with every section's holders | A section appoints holders without the writer. Nothing then bounds the members that a dropped one may have, so its record would cover every later member and never end. |
| The room's versions in the section's log | The loader and the deltas rely on consecutive versions. After a loss of the store, the room's versions can also repeat below the section's. |
| Feeding the log instead of the state | It needs a second path for a gap, and a third for another history. A state of 250 records is small. |
| One attachment, with media signalling through the writer | Each rejoin would need two nodes. |
| One attachment, to the section | Resumes, catch-up and the data windows would all need a proxy. |
| A `joined` for each new owner of a section | It would be either a confirmation without a commit, or provisional with no confirmation to follow. |
| Every section tells every other its state | Quadratic. The relay already carries what a takeover changes. |

## What went wrong

- The writer first had silent sections claimed. In `large-meeting.yaml`, a writer returned from 15 s of isolation, took the failure of its own connections for theirs, and claimed 13 sections within 71 ms: 765 rejoins. The search had not shown that in 1,900 schedules.
  It now doubts only the owner of an empty section, and only after a commit.
- A section reported senders only once they had connected. Cut off before that, it held no watermark (seed 1321). A member now counts from the roster on.
- Every section had to answer every restriction, so one unreachable section made all of them pending.
- Each section counted its revisions from 1, so one that was opened again would have refused its feed.
- The simulator put a node's datagram to itself into the inbox that it was iterating over, which looked like a reused SRTP nonce (seed 108).
- Two faults of any room showed only with sections, which have more holders without media, and move between regions more often:
  a standby never took a room without media whose owner had restarted in another region (seed 520445), and an optional move told a second standby to take over when the first one's reply was late (seed 520288).

## Checks

`internal/sfu/spread` has a random test in which no client acknowledges anything, so an enforced restriction must have reached the workers of every node, paused ones included.
Nine mutants each fail a test of that package: no relay rule, no wait for sections, no bound on member IDs, no stored position, no unsettled leaves, settling with leaves, no void tokens, no end of an unlisted section, and absence from the header. The exhaustive models have no sections.

## Results

One run each, in `sim`, while a scenario key had to turn sections on.

| Scenario | Admitted | Violations | Stall | Gaps at p99 | Rejoins |
|---|---|---|---|---|---|
| `large-meeting.yaml` | 1,000 | 0 | Worst 1%: **2.27%**, against a goal of 1.5% | 477 and 669 ms | 2, both without a fault |
| `spread-all-hands.yaml` | 380 | 0 | Good links: 0.09%, at 92.7% quality | 488 and 717 ms | 3 |

Of the 2.27%, 1.74 are collapses of the receivers' own weak downlinks, 0.30 the start of tiles, and 0.10 failovers. That run takes 14 minutes and about 5 GB.
Three drains during the joins of a room of 150 moved 75 members. No session was replaced, but the lone speaker asked for one ICE restart. Another microphone of its own section was heard only after 500 ms.

Failed schedules of `steadycall search`, on the same seeds:

| Options, first seed, count | With `--spread` | Without |
|---|---|---|
| `--requests --extended`, 2000, 1,200 (an earlier build) | 2 on promise 3, 1 on promise 2 (fixed in the relay), 1 on convergence | 1 on convergence |
| `--requests --extended`, 10000, 1,500 | 2 on promise 3, 1 on convergence | 2 on convergence |
| `--requests --regions`, 20000, 600 | 3 on promise 3, 2 on convergence | 1 on promise 3, 4 on convergence |
| `--requests`, 5000, 1,500 (an earlier build) | 2 on promise 3 | Not run |

Seed 1150 of `--requests --extended` answered 404 after a rollback whose only witnesses were partitioned. Its room has one section, and it fails without `--spread` too. No other schedule gave a wrong roster, restriction or message.

So it stayed off, until the fixes below. Tests still force small sections with `cluster.section_size`, or `TESTBED_SECTION_SIZE` for real processes.

## The misses of promise 3

The guess was that clients' reports of silence counted against their own owners. That was wrong. In every traced schedule, a watermark had risen on evidence that did not hold across sections.

| Seeds | Cause | Fix |
|---|---|---|
| 2846, 10082, 20180 | An owner that had lost a speaker to a standby reported it as silent until its last packet. The other sections had never got the last 200 ms of that speech. | Interrupted speech is no silence. |
| 5592 | A member followed a standby beyond a partition and changed its gateway. Its owner took that for a closed browser, and vouched for silence. On one node all members follow together. | Such a member stays expected. |
| 6300, 510629, 740337, 820057 | A rejoin or a first session waived a section that was out, so a further failure of it started no term. | That counts as `WasSenderMissing`, and is not waived. The first half alone left 510629 and 820057. |
| 11049, 20264, 20335, 510153 | Not traced. They pass since the fixes for rooms on one node and the takeover of sections across regions. | |

**The checker had a hole.** It checked a receiver only if the fault hit that receiver's own node, so the listeners of a failed section were never checked.
With them, `load` of `global-peak.yaml` had 11 violations in five faults, which the search's small rooms had not shown. Video resumed after 3.3 to 3.8 s without a rejoin:

- The new owner's first keyframe came before the subscriptions from other regions. Each region then asked for another, and the third request is reserved, so the farthest waited for the limiter's 3.1 s.
  A new owner now relays all cameras for a second, and replays that to each subscriber of its predecessor. A tile that still waits after 1 s gets the reserved request.
- The watermark waited for a frame of each track, not for each tile. A section's restart now starts a term for video, as a takeover of the receiver's own section does. That deleted the special rule.

Four rooms of 12 or 18 in three regions, with five faults in 62 s, in `sim`, seeds 1 to 4. The changes were measured only together, and on these seeds:

| | Violations | Mean stall from failovers | Rejoins |
|---|---|---|---|
| Before | 10, 0, 0, 22 | 2.26, 1.90, 1.09, 2.51% | 10, 8, 4, 7 |
| After | 0, 0, 0, 0 | 1.17, 1.29, 0.77, 1.51% | 5, 5, 0, 18 |

The 18 came from a [double takeover](regional-sections.md#what-went-wrong), and are 5 since its fix.

Misses of promise 3 in `steadycall search` with the stricter checker, on the same seeds. The first two rows led to the last fix, and the others are new.

| Options, first seed, count | With `--spread` | Without |
|---|---|---|
| `--requests`, 800000, 1,000 | 1, in a room with one section | 0 |
| `--requests --extended`, 810000, 800 | 7 | 4 |
| `--requests`, 900000, 1,000 | 0 | 0 |
| `--requests --extended`, 910000, 600 | 1 | 1 |
| `--requests --regions`, 920000, 500 | Not run | 0, with a section in each region |

Most follow a loss of the store together with most nodes, and are rejoins that take over 5 s. Two late rejoins remain: seed 810399, and 830055 with `--regions`, by 81 ms.

Seed 910505 of `--spread --requests --extended` took a screen back in capture time, which breaks promise 2. The screen had stopped, and a mirror fetched its chain as that of an idle screen.
That stopped the playing tiles, which then replayed it from its keyframe. The mirror lacked nothing: it compared its last picture with the stream's highest timestamp, which sender reports advance too.
So any idle screen would have done that in a room that spans nodes. The sender's state now has the timestamp of its latest picture.

## Sections without clients

| Case | Fix |
|---|---|
| The owner hangs and all its clients leave. No client answered the standby, so an end was pending for 3 s. | An empty feed, which standbys get while the owner is silent, tells them that none will. |
| All holders and clients are lost. The members stayed listed until the cleanup's scan. | After five answered lookups, the writer has it claimed from holders that have exited or restarted. Silent ones still wait for the scan, as a room does. |

## A meeting of 1,000 in `load`

`load scenarios/large-meeting.yaml --seed 5101` on 32 AMD EPYC vCPUs, before the replay of keyframes. All 1,000 were admitted each time, in 17 sections, without a violation. No run had a planned move.

| Run | Stall: worst 1%, mean | Gaps at p99: audio, video | Rejoins: all, without a fault | Participants a core |
|---|---|---|---|---|
| Invalid: the host was contended, and the generator fell behind | 3.23%, 0.48% | 524, 812 ms | 12, 9 | 239 |
| Default | 2.91%, 0.39% | 482, 824 ms | 11, 5 | 260 |
| `--workers 2` | 3.14%, 0.48% | 496, 1,062 ms | 4, 3 | 288 |

The goals of 1.5% and 800 ms are missed. Of the 2.91, 2.28 are falls of the receivers' own downlinks and 0.48 the start of tiles.

## What remains

1. The stall of weak downlinks in `large-meeting.yaml`, which is that of [any room](collapse-tail.md).
2. The relay has no congestion control, so a saturated link between regions loses packets of every room.
3. The report's failover gaps cover only the receivers on the failed node. The other sections' listeners are checked, and count in the stall, but have no gap figure.
4. For 10,000 members: sections open only on the writer's 8 to 20 watched peers and 3 in each other region, one at a time in each region. The writer and its standbys also hold every member.
