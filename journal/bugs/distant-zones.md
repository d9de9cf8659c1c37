# Fixed timeouts across distant zones

**Found by** independent testers (models). With zones 80 to 250 ms apart, healthy owners lost new rooms, both standbys took the same room, and a permitted burst of
data messages caused one to three takeovers. The tests of this fix found three more: a drain handed over no room at 250 ms, a zone that was cut off took rooms, and a lookup claimed a live room.

**Causes.**

1. Every delay counted from the sending of a heartbeat, so distance looked like lateness.
2. A handover needed a heartbeat that had been sent within 200 ms and answered.
3. Evidence counted if it was requested after the last answered heartbeat. That is up to a round trip before the fault.
4. Heartbeats share a TCP connection with up to 512 KiB of data messages, which take five round trips of slow start.

**Fix.** Each process keeps the least round trip of the last 2 to 4 s for each peer, in steps of 10 ms and up to 300 ms. It is 0 on a local network, where no timeout changes.

| Rule | Change |
|---|---|
| Every delay, a witness's and a lookup's too | Counts from when the reply is due |
| The takeover's timeout | At least the round trip plus 80 ms, which covers one retransmission or one more flight of slow start |
| A witness | May rely on an earlier unanswered heartbeat, and otherwise would need a round trip more |
| The second standby | Waits two round trips longer, unless the first is silent too |
| Data messages, from a round trip of 20 ms | Start at 12 KiB a round trip, and grow by half in each |

**Options rejected.** Longer fixed timeouts would slow every local failover. The minimum of three samples, as the store uses, follows a backlog within 150 ms.
A second connection for heartbeats needs a negotiation with older programs, which take it for a replacement of the first. A window that follows acknowledgements would stall at a gateway, which confirms only every 128 KiB.

**A wrong guess.** The ramp first grew from the bytes that had been sent. A message of 32 KiB overshoots the limit, that compounded, and the second flight already waited two round trips.

**Cost.** At 250 ms a hung owner is taken over within 600 ms in the model. A burst of 1.5 MB takes some seconds there, also to a near gateway, whose distance a node does not know.
A rise of the round trip is followed after 2 to 4 s.

**Results.** Nine real nodes at 80, 150 and 220 ms, with a kill and a pause: 5 repeated takeovers and 9 rejoins before, and 0 and 1 after. Six bursts at 250 ms caused no takeover.

**Limit.** If only the link between two distant zones fails, the third zone's verdict can arrive after the timeout, and the room moves once.

**Tests.** `TestDistantZonesCauseNoNeedlessTakeover`, and `distant_faults_test.go` and `data_ramp_test.go` in `internal/sfu/control`.
