# Bounding the replication in a connection

## The problem

Two nodes share one TCP connection. A new standby got a room's roster in one message, and a takeover sent the snapshots of all its rooms at once.
At 2 Mbps, a heartbeat waited 3.7 s behind a room of 2,000 members. A standby fails after 0.6 s, so the owner sent the snapshot to the next one, and its other rooms lost that standby too.

## Options

| Option | Verdict |
|---|---|
| A second connection for heartbeats | Not built. The beacon's proof needs a reply to arrive after the notice of a takeover. It would also not help behind one queue for both connections. |
| Count arriving bytes as liveness | Not built. The reverse direction's replies would still wait, and a grant expires after 3 s. |
| Chunks and a window in `cluster/mesh` | Not built. The simulator replaces that package, so its tests would check only a model. |
| Pages and a window in `sfu/replication`, opened by heartbeat replies | Not built. Two heartbeats of one instant cannot be told apart, and a node merges the replies that wait for its workers. |
| The same, opened by a probe of its own | Chosen. |

All rooms share one window for each peer, of 32 to 256 KB, and take turns while it is full. Its size follows Little's law, for a queue of 50 ms.
The first message of a snapshot never waits, since it tells the second standby that the first has taken over.

## Wrong guesses

- I first measured a probe's latency from its own send time. A probe behind a page that had nearly arrived then doubled the window, and a heartbeat took 374 ms at 2 Mbps. It now counts from the start of the flight, and every heartbeat of the tests takes under 300 ms.
- With the window, 6 of 49 rooms were taken by both standbys on slow links: their notices waited 160 ms behind the first rooms' pages. Each notice now restarts the second standby's wait of 150 ms.

## Cost

A probe and its reply for each 16 KB. A snapshot of 250 sessions takes three round trips on an idle connection.
Routine changes wait while a transfer is in progress. One transfer is not paged: the copy to a future standby when the store has failed and the room has no live one.
