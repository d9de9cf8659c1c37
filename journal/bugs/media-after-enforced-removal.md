# Media continued for one pass after an enforced removal

**Found by** `test/blackbox` on saturated cores: in 1 of 348 removals with status 200, the member heard a frame that was sent 0.9 ms after the reply.

**Cause.** The control loop replies once it has posted `RemoveSession`. A worker's pass handles up to 16 batches of datagrams before its posted functions, so a worker that is late forwards packets that arrived after the reply. Mutes and ends had the same window.

| Option | Verdict |
|---|---|
| The reply waits for the worker's acknowledgement | A round trip between threads for every request, and another state in the room |
| Every posted function precedes the datagrams | After a stall, a probe would report a silence while the packets wait in the socket |
| `PutSession`, `RemoveSession` and `CloseRoom` set a flag that each datagram tests | Chosen: one atomic load for each packet. Its cost was not measured. |

`TestRemovedSessionGetsNoAudioThatArrivesAfterTheCommand` failed 5 of 5 runs before, and passed 20 of 20 after.
