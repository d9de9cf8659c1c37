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

## What has no window

Both were measured in `controltest`, and have a marked test in `slow_link_test.go`.

| Transfer | Measurement | Why it stays |
|---|---|---|
| That copy | With 2,000 members at 2 Mbps, a heartbeat waited 2.6 s, once. No room was taken over needlessly, and no call lost its media or session. | The receiver has no grant, so it would need a second way to join pages and to notice a lost one. That copy may be a room's only one. |
| A node's messages to a gateway | With 1,000 joins in 1 s, the gateway counted the node as down for 0.05 s at 10 Mbps, 3.4 s at 2 Mbps and 18 s at 0.5 Mbps. Every join was admitted, and no call lost its media or session. | The delay is the link's time for the surge, and feeds no loop. A window would keep the node up, and delay its signalling as much. |
