# A slow reader lost data messages, or left a healthy gateway

**Found by** two independent testers (models).

**Symptom.** A reader that was disconnected for its backlog resumed with messages missing. After a burst of 16 messages of 32 KiB, all six receivers on 150 to 300 kbps replaced their connection, and three asked to rejoin.

**Cause.** Every message was pushed into the socket. The backlog at the disconnection, 4 MiB plus the kernel's buffers, exceeded the room's history. Heartbeats and offers waited behind it.

**Fix.** Each client has a position in the owner's log. The gateway passes 16 KiB to a socket and waits until the kernel has taken it; `TCP_NOTSENT_LOWAT` keeps the kernel from taking everything.
Other messages overtake the rest. A client that reads nothing for 5 s is disconnected. A client that asks for it gets large messages in fragments of 4 KiB.

| Receivers of that burst, with audio and video | Replaced connections | Asked to rejoin |
|---|---|---|
| Before | 6 of 6 | 3 of 6 |
| Pacing alone | 1 of 6, but 13 times: at 150 kbps one message took over 3 s, and began again | 1 of 6 |
| With fragments, two runs | 0 of 12 | 1 of 12 |

WebSocket pings were rejected as the acknowledgement, because the reply waits behind the client's own upload. A longer silence timeout for large messages would delay the detection of a dead gateway.

**Cost.** The optional `acceptsFragments` and `fragment`. The transfer still competes with media: those receivers lost 7 to 27% of a minute's audio, as they did before. A proxy in front of the gateway adds its own buffer.

**Test.** `internal/gateway/data_test.go`; `TestRosterOvertakesTheDataBacklogOfASlowReader` in `internal/sfu/control`; `TestDrainIsReportedOnlyAfterThePeerHasRead` in `internal/transport/tcp`.
