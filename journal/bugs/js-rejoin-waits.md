# The JavaScript SDK reported an interruption, but postponed its rejoin

**Found by** a review of the checker and by independent testers (models). When a takeover left the speaker behind, a browser sent its request after 2.1 s instead of 1 s. Old media behind a slow path, and tiles that an overloaded node had paused, caused no request at all.

**Cause.** The SDK guessed from silence and from hints when a failure had happened. A rejoin replaced the peer connection, so the request waited and could be cancelled; see [the strict reading](../strict-failover-deadline.md).

**Fix.** The SDK uses the Go SDK's [watermarks](../watermarks.md), passes the same test vectors, and sends its request at once. The node answers with an ICE restart. A worker reads the beacons and runs the timers. `recovery.js`, `video-recovery.js` and the old watchdog are gone.

| Case | Choice |
|---|---|
| No worker, or no `RTCRtpScriptTransform` | Counting only packets, as a0b6490 did, would have lost the check for media after a takeover. The SDK estimates a beacon from `speakers` and `slots`, and polls only after a sample, so that throttled timers cause no rejoin. |
| A further gateway during a rejoin | One handshake for each URL. A browser queues a second one, which would have lost most of its timeout in that queue. |
| A heartbeat with `ownerNew` | It counts as a live owner. Otherwise each join would have held the video watermark for up to 3 s. |

Carrying the beacon in a sender report, which every page can read from the statistics, was rejected on paper: it is a second wire format for few pages.

## A busy CPU

The three-client test had been given a lighter workload after needless rejoins. We ran it at its original one, 360p at 15 fps with full rendering, on 2 cores. Each run has two takeovers.

| SDK | Runs | With a rejoin | With a new session |
|---|---|---|---|
| Before | 6 | At least 4 | 4 |
| a0b6490's rules, with late statistics excused | 14 | 8 | 0 |
| With the two fixes below | 12 | 0 | 0 |

- A new owner's audio played 380 to 650 ms after the failure, but `getStats` showed it only after 1.2 s, behind the standby's offer. `getSynchronizationSources` now confirms a new stream.
- The page handled the worker's messages up to 1.6 s late, and took that for a queue in the network. Each beacon and timer now has the worker's time.

## A burst of data messages

[An earlier tester's case](data-slow-reader.md) sends 30 messages of 32 KiB to a receiver on 250 kbps with 5% loss. The previous SDK passed it with no request, and a video gap of 14.6 s.
With watermarks, the replies to its pings were late behind the messages. In one of two runs it changed gateway four times, and had only 23 messages after 55 s.
It now dials no further gateway for 3 s after a fragment. Three runs then had every message, no reconnection, no new session, and video gaps of 4.7 to 6.1 s.

**Open.** Those runs still had 2 to 7 requests for an ICE restart. The media really is late or frozen, and the client cannot tell that from a node that loses packets.
Holding the request during a transfer was rejected, since it would miss the deadline after a failure. `rejoin-deadline.test.js` has an expected failure for this.

## Cost and tests

**Cost.** An outage of the client's link of 0.9 s costs an ICE restart, and on a node of 7f5a4ee a new session. A page that lags sends its request late by that lag.
A page that cannot read beacons still misses the slow path and the overloaded node, and a hidden one without a worker takes up to 2 s.

**Tests.** `test/web/watchdog.test.js`, `rejoin-deadline.test.js` and `gateway-probe.test.js`, and `test/browser/rejoin.test.js`, whose two tests fail on the previous SDK.
They replace the tests of the old rules. One of those had been moved from 2,100 to 2,200 ms, for an owner that was reported alive during a silence; that request now has 950 ms.
