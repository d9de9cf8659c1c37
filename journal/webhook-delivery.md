> Commit a0b6490 has the code of this entry. That code is not in the product.

# Webhooks from the roster log

**Problem.** Events waited in the memory of one node, under random IDs. A drain during an outage of the receiver lost a
room's last events, and nothing showed it, because no later event revealed the gap.

**Options.** Only the last was built.

| Option | Against |
|---|---|
| Replicate the queue to the standbys | It is lost with a power failure, and an ended room needs no standbys |
| One store key for each event | Two more writes for each change, on the path that limits the join rate |
| One elected process that watches the whole store | It needs an election and its own recovery from compaction, and carries all rooms |
| **A cursor in the room's header** | An ended room keeps its owner until its events are delivered |

The log already has every change. The cursor travels with the room's next write, or alone after 30 quiet seconds. The log is not
pruned past the cursor, and the room is not deleted. An event's ID is a hash of its room, version, kind and time, so every owner derives the same.

Retries end after an hour, not after five minutes as before. They must end, because a dead receiver would otherwise
fill the store and stop joins. An alert fires when an event is a minute old.

| Fault of an ended room's owner during the receiver's outage | Delay after the receiver's return, in virtual time |
|---|---|
| Kill | 60 ms |
| Drain | 310 ms |
| Every node crashes | 15 s, for the scan of the rooms |
| The only node is drained | 60 s, likewise |

**A wrong guess.** The first version assumed that a drain lasts some hundred milliseconds after its last room. A node with only an
ended room finished in the same tick, and could exit before it had passed the room on. The test passed by the order of two store replies,
until the store's model changed. The drain now waits.

A 4xx status other than 408 and 429 still drops the event, as documented. Retrying it would block a room's later events for
an hour at a receiver that refuses the kinds that it does not know.
