# An outage of one direction of the media path silenced a member

**Found by** independent testers (models), with nftables rules during a call. Signalling kept working.

**Causes.** With the downlink out, the watchdog asked for a new session 3 s after its ICE restart. That session could not connect, and the old one had carried the member's speech.
With the uplink out, beacons kept arriving, so the client did nothing until the node stopped sending after 5 s. The ICE restart then restored nothing in Chromium, which connected to both standbys over TCP and never checked the owner's TCP pair.

**Fixes.**

- The owner keeps the session while the client's media arrives, directly or through a standby, and the client acknowledges no packet and has answered no node's check of its ICE restart.
  A browser's restart already uses new ports. When media returns, both SDKs replace their request by one that keeps the session, and the gateway stops counting the client as without media.
- The audio watermark does not pass the latest packet of a client that has a microphone and has sent nothing for 700 ms.

**Results.** Real processes and browsers, one run each:

| Fault | Commit 7f5a4ee | Before | After |
|---|---|---|---|
| Chromium, outgoing UDP dropped: time until its new session works | 7.6 s | 9.1 s | 4.4 s |
| Chromium without TCP, incoming UDP dropped for 12 s: unheard for | 6.3 s | 8.5 s | 5.8 s |
| Chromium or Firefox without TCP, incoming UDP dropped for 5 s: unheard for | | | 0 s |

**Failed attempts.** Ignoring the standbys' checks kept two clients on an owner that could not reach them, since only sessions that fail to connect move such a room.
Letting each request raise the held watermark gave the application four rejoins in place of one.

**Cost.** An outage of only the uplink costs that member an ICE restart from about 1.5 s on. A session that fails during an outage of the downlink is replaced up to 2 s after its end.

**Open.** Chromium stops sending after 7 to 8 s without a response. A member whose microphone is off still notices a blocked uplink only after 5 s.

**Tests.** `internal/testbed/sim/one_way_outage_test.go`, and two cases in `protocol/testdata/watchdog.json`.
