# Work that grew with the number of rooms or members

Four mechanisms did work in proportion to something large, each time that something small happened. The figures are from virtual time unless they name a script.

## Proofs of the roster

While no gateway is heard, an owner must learn from the store, at least every 300 ms, that nobody has claimed its rooms. Otherwise their clients rejoin.

| 300 rooms on three nodes | Transactions a second | Keys a second |
|---|---|---|
| A `ReadHeader` for each room | 1,237 | 6,037 |
| One round for each node, with only the headers (chosen) | 12 | 1,212 |

The review proposed a loop over `ReadHeaders`. That reads a floor for each room, which a proof does not need, and so twice the keys. The etcd client already concatenated waiting reads, so the keys are the real gain.

- One round in flight for each node was rejected. At 200 ms from the store, a room that becomes due would wait for the previous round, and break its term. Instead a round takes along every room whose proof is 125 ms old, which makes all rooms fall into step.
- A backoff was rejected for the same reason. Each room still has at most one read in flight, so a slow store gets fewer.
- One key for each node, which every claim of its rooms rewrites, would make the load independent of the rooms. But etcd refuses two writes of a key in one batch, so the claims after a crash would commit one by one. It was not built. A total silence of the gateways therefore still costs 48,000 keys a second at the peak, instead of 240,000.

## Snapshots for gateways

A joining client needs the whole roster, but its gateway has nearly all of it from the previous join.

| Option | Result |
|---|---|
| Compression alone | Not measured. It divides the load by a constant, and the load is the product of the join rate and the room's size. |
| An older snapshot, followed by a replay | Not built. No client may get the changes from before its join. |
| The gateway keeps a decoded roster | Not built. It would have to encode each snapshot, and repeat the owner's rules of visibility. |
| A difference of the JSON texts (chosen) | The tester's script fell from 55 MB to 3 MB. |

The difference copies equal bytes, and after a mismatch continues at the next member ID that both texts have. It is right for any two texts, so the gateway learns no rule. It takes 44 µs for 10,000 members.

The node tells the gateway when it drops a base, after 2 minutes without use. Timers at both ends were rejected: a paused node would refer to a base that the gateway has dropped.

**Cost.** Both processes retain each room's latest snapshot of 2 KiB or more for those 2 minutes.

**Limit.** A link's first snapshot of a room is still one message, now compressed. If it takes over 250 ms, the gateway counts the node as down until it has arrived.

## The list of rooms

| Pages in flight | 120,000 headers at 400 ms from the store |
|---|---|
| 1 | 96 s, by count of the pages |
| A window of 1 to 32 (chosen) | 4.8 s |

A fixed window was rejected. On a slow path the pages would queue beyond the store's deadline, which fails the list and makes the process select another member. So the window grows only while pages take at most 2.5 times as long as the fastest, and 20 ms. The loop's time for decoding counts as latency too.

The first factor was 1.25. It passed in virtual time, and on processes 7 of 9 lists of 24,000 headers then ran into the deadline. There a page took either one round to the quorum or two, such as 199 or 398 ms, because etcd starts a round only after the one in progress. The window took that for a queue. (In that run the cleanup was also deleting the fixture's rooms.) The test now has both latencies, and on processes the list takes 1.1 to 3.8 s, on two cores.

Concurrent requests share one cycle over the buckets. Each takes only the pages that are requested after its arrival, so it misses no earlier write, and it waits for no other request.

**Limit.** The list still reads the ended rooms. Above about 160,000 at that distance it answers 503. An index of the occupied rooms would remove that limit, but needs a migration and another key in the first join and last leave. It was not built.

## Backups

The messages' keys lie between the rooms' rosters, so no single range omits them.

- One transaction with a range around each room's messages holds only 127 such rooms.
- A transaction for each group of rooms would lose the single instant, which relates a room to its sections and to the floors.
- Chosen: the headers show which rooms have 2 KiB of messages or more, and the ranges between those are read at the headers' revision, 8 transactions at a time.

Each of those reads compares the generation's record and the store's ID, because a store that has lost data issues the revision again.

**Cost.** The embedded store keeps a revision for 30 to 60 s, and a slower backup fails with an error. Before, it had 30 s for everything.
