# Splitting `control`: rooms, sections, sessions and replication

## Problem

`control` was one scope of 10,500 lines, in which `Node`, `room` and `member` wrote each other's fields. Nothing in it
could be tested without a cluster, and rooms that span nodes need a roster that does not own its members' media.

## Boundaries

| Package | State | Sees the rest through |
|---|---|---|
| `room` | Members, connections, joins, resumes, restrictions, data messages | `Host` (6 methods), `Media` (13), `Holders` (11) |
| `section` | The media side of the members on one node: proofs, speakers, rejoins | `Roster` (2), `Entry` (5), its own `replication.Group` |
| `session` | Offers and ICE generations of one member | `Member` (5); it returns an `Action` |
| `replication` | Standbys, peers, the drain's plan, payload copies, the replica | `Source` (9), `Observer` (4) |
| `gatewaylink` | Links, connections, data windows | `Client` (2) |
| `lookup` | Lookups, claims, renewals | `Holder` (7) |
| `outbox`, `cleanup`, `storeaccess` | Webhooks; the store's scan; the store's health | A `Config` |

Each also has a `Config` with the loop and a few functions. `room` and `section` do not import each other. `control`
has 2,957 lines: dispatch, adapters, and the decisions about capacity, moves and drains.

`scheduler` and `detector` have [their own entry](scheduler-detector-and-clock-types.md).

## Options

- **Returning every output as a value,** as `enforcement` does, was not tried. The order of timers, store writes and
  messages would have changed, and with it the only cheap proof that nothing else had. So most packages send through
  interfaces, and stage writes on the `roster.Writer`.
- **One member map** for `room` and `section` would save an insertion for each join. A section of a spanning room
  has only some of the members, so each has its own.

## Proof

Each step was compared with its parent on 121 simulations, with `--log debug` and one room traced: `faults.yaml` at
scale 0.1 without video, and `search --requests` seeds 1 to 120, of which 51 to 120 are extended. All output was equal,
apart from the elapsed time. These runs have no webhooks, so the outbox rests on its tests and those of `control`.

## What remains

- The split added lines: imports, interfaces and the comments of exported names. With `scheduler`, `detector`,
  `datalog` and `enforcement`, the packages have about 15,200 lines. They had 12,075 before both splits, and `control`
  had 13,170 at 59a92dc7.
- `wire.MemberState` is shared: `room` writes its roster fields, and `section` writes `Session` and `HasOwnOutage`.
  A remote section needs messages for that, and `room.Media` has three synchronous queries.
- `replication.Peers` keys its groups by room, so a node holds one section of a room.
- Moves, drains and reservations are still in `control`, and set `ownedRoom.move` from many files.
