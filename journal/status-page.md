> Commit a0b6490 has the code of this entry. That code is not in the product.

# Where the status page gets its figures

## Problem

The page derived everything from the registry and the rooms' headers in the store, and kept its last values after an error.
In incidents it read "Rooms 0" (store outage), "2 of 2 up" (a dead node had been unregistered) and 100% standby coverage with
0 of 18 members protected. A hung gateway left a healthy picture, because `fetch` had no timeout. Nobody could be found by name.

## Decisions

**Ask the nodes.** A header names a standby, but only the owner knows whether that standby reaches each client. The gateway now sends one
query to every node and waits 800 ms. The store's list remains the base, because only it knows a room whose owner is dead.
Without the store, totals are exact if every registered node answered, and "at least N" otherwise. The query extends the action that listed
takeovers: a node of 7f5a4ee answers that at once without a report, whereas a new action would have cost the whole timeout.

**Search has no index.** Two options were rejected on paper and not built. A scan of the store reads 72,000 records for each search and fails in an
outage. An index key for each member adds a write to every join. Instead each node searches its own members.

Measured with `bench/scale/search.sh`: 72,000 signalling-only members in 12,000 rooms, 40 node processes and 7 gateways on one 32-core machine
at a load average of 30 to 41. One run, with 20 requests for each row and 8 for the last. 400 nodes were not measured: each would
search a tenth as many members, and the gateway would handle ten times the replies.

| Request | Median | Worst |
|---|---|---|
| `find`, one match | 14 ms | 24 ms |
| `find`, no match | 14 ms | 23 ms |
| `find`, 72,000 matches | 19 ms | 25 ms |
| `overview` | 361 ms | 546 ms |
| Input to result in Chromium, including 150 ms of debouncing | 197 ms | 213 ms |

**Departures are stored.** A list in the gateway's memory would differ between gateways and vanish in a rolling restart. Keeping dead nodes
in the registry would change placement and adoption. So the transaction that unregisters a node also writes a record that only the
display reads, and gateways delete it after 24 hours. Gateways have no such record: a dead one is shown for the 10 minutes that nodes remember it.

**An error replaces the previous reply.** Every table and figure is rendered from the outcome of its latest request, which times out after 5 s.

## Wrong guesses

- The test first expected exact totals in a store outage just after a node's death. The page said "at least 2", and was right.
- It also expected "0 of 2" protected after draining the last standby. A drained node that still runs stays standby while there is no other.
