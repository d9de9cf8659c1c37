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

One run each, in `sim` with `cluster.spreads_rooms: true`. Neither scenario has run in `load`.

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

**So it stays off.** `control.Config.SpreadsRooms` turns it on. Real processes read `TESTBED_SECTION_SIZE`, which is `auto` or a size.

## What remains

1. **Promise 3 when nodes are cut off from each other but not from their clients.** A room on one node loses no media then, while sections lose each other. Every miss above with `--spread` follows a partition or an isolation. All these seeds need `--spread --requests`.
   - The rejoin comes 7 to 420 ms late: seeds 2455, 2846, 10082, 11049 with `--extended`, 6300, and 20180 with `--regions`. The causes are not traced.
   - No rejoin comes: seed 5592, and 20264 and 20335 with `--regions`. In 5592 each side took over the other's sections, so the call stayed split.
     A client that misses another section's media reports silence, which also counts as evidence against its own owner. That may be why; it is not verified.
2. The stall of weak downlinks in `large-meeting.yaml`, and both scenarios in `load`.
3. Convergence with `--regions`, which fails about as often without sections. In seed 520288 of `--spread --regions`, standbys still changed at the run's end, after moves between regions.
4. Turning it on: set `SpreadsRooms` in `internal/sfu` and `sim`, and remove the variable and the scenario key. Document the sizes in `docs/placement.md`, and `sections` of `GET rooms` in `docs/server-api.md`.
   The status page lists every section's holders, but no browser test checks that.
5. An end or removal is pending for about 3 s if a section's owner hangs and all its clients then leave, since no standby takes a section without clients.
6. A section that has lost all its holders and all its clients waits for the cleanup's scan, 1 to 2 minutes, before its members time out.
7. For a section in each region: only `Hub.fitsOneSection` keeps a small room whole, and the rest already follows regions.
8. For 10,000 members: sections open only on the writer's 8 to 20 watched peers and 3 in each other region, one at a time. The writer and its standbys also hold every member.
