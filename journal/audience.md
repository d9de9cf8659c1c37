# The audience

**Problem.** Every client got every join, and every join the whole roster. 5,000 joins cost 3.9 GB of signalling. A town hall needs members that
are stored like any other, and cost the other clients nothing. Released SDKs must keep working, and they need consecutive versions.

## One sequence, and a view for each client

| Option | Against |
|---|---|
| A second sequence for the audience (the earlier plan) | A member's ID is the version of its join. Restrictions, exposure records, tombstones, webhooks and the feeds of sections all compare one version. |
| The gateway renumbers each connection's versions | They return in `resume`, `sync`, `applied` and `requestVersions`, at any gateway |
| A placeholder for each hidden version | Its cost still grows with the audience, and the released Go SDK reports each as a leave |
| **One sequence. A message names the range that it covers.** | A released SDK sees a gap |

These were compared on paper. The store, replication, sections and enforcement did not change, so promise 1 holds for the audience as for anyone.
`roster.ToView` is the whole filter. A commit that concerns only the audience is sent to its own members, without a pass over the room.

A released SDK sends `sync` at the gap, and gets a snapshot of the listed members. Each round costs it about 22 of its 50 units a second,
so the snapshots are a second apart, and the heartbeat repeats a dropped `sync`. In one trial on real processes, the released Go SDK followed joins, leaves, a promotion and a demotion,
as a listed member and as a viewer. The slowest change took 1.4 s. The released JavaScript SDK was read, not run.

- The role follows from the token and the rights: an audience token without `publish` and `host`. So `promote` and `demote` move a member in and out, and the existing overrides carry that through a reload.
- An `ack` named the room's version, which a client no longer reaches while only the audience changes. Both SDKs wait for it before they notice a mute. It now names `getVisibleVersion`.
- The server API changes the room's state through an update of the first member, who may be a viewer. The others then get the state without the update.
- Hands are a count, and hosts list them. A message for each hand would again grow with the audience.
- A waiting guest is listed until its admission, so that hosts see it. A waiting room therefore undoes the saving.

## Results

`go test ./internal/sfu/moderation -run '^$' -bench TownHall -benchtime 1x`, one run each. It has scripted clients, no packets and no delay to the store.
The real times are from busy cores, and include the idle work of 72 nodes, which weighs more among 1,000.

| Members, of whom 30 are listed | Signalling for each | Nodes' control time for each | Media at p99 | A message reaches all |
|---|---|---|---|---|
| 1,000, without the role | 201 kB | 7.7 ms | 600 ms | 230 ms |
| 1,000 | 15.0 kB | 5.7 ms | 600 ms | 230 ms |
| 10,000 | 15.3 kB | 4.0 ms | 600 ms | 230 ms |

In an earlier layout of 12 nodes, the control time doubled from 1,000 to 10,000 members. Half of it was `remoteSection.hasPublisher`, which read every member for each feed.
It now remembers that it has found none. `Hub.updateDirectory` took 26% of that profile, and takes 4% of the present benchmark's.

Copies of `global-town-hall.yaml` in `sim`, one run each, on its 56 nodes and seed. Nothing was tuned on them.

| Members | Joins over; duration; faults | Admitted | First audio at p99 | Mean stall | Violations |
|---|---|---|---|---|---|
| 1,000 | Unchanged | All | 2,253 ms | **0.98%** | 0 |
| 2,500 | 15 s; 35 s; the kill at 22 s | All | 2,519 ms | **1.95%** | **1** |
| 10,000 | 30 s, twice the rate; 33 s; none | **9,816** | **3,225 ms** | **8.05%** | **2** |

The goal for the stall is 0.5%. Among 1,000, collapses of weak downlinks are 0.51 of it, and the start of tiles 0.27. The shorter runs weigh that start more.

The last run took 17 minutes and over 10 GB. In both of its violations a current SDK got a snapshot after fewer than 100 hidden changes. Every `sync` across such changes got one then,
to save a capability flag, and I found no other path to it. A `sync` now says `acceptsRange`. The run was not repeated, and why those two clients synced is not traced.

[The whole town hall](town-hall.md) continues this, and lists what remains.
