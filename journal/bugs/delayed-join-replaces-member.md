# The delayed join of an abandoned connection replaced the live member

**Found by** an independent tester (a model).

**Symptom.** `Connect` timed out just after its WebSocket handshake, and the application connected again at another gateway. The first `join` then arrived by retransmission, and replaced the member.

**Cause.** Nothing ordered two joins of one identity with different request IDs.

**Fix.** Before a join replaces a member, the owner tells the gateway how long ago that member joined. The gateway lets the join proceed only if its connection is younger. Otherwise it answers `unavailable`:
a client that still waits repeats the join on a new connection, and one that has given up does not. Each process measures a duration on its own clock, and a delay on either hop makes the join look older.

| Rejected | Why |
|---|---|
| A client's timestamp in the join | Two devices of one identity have different clocks, and existing clients send none |
| Refuse the first attempt of every replacement | Each page reload would need a second connection, and a later attempt can be delayed too |
| A WebSocket ping before each replacement | A round trip to the client, where one inside the cluster suffices |

**Cost.** A replacement takes one more round trip between gateway and owner. Of two simultaneous joins with one identity, the second must be repeated. An earlier gateway or owner behaves as before.

**Test.** `TestDelayedJoinReplacesNoLaterMember` in `internal/gateway`.
