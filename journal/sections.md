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
