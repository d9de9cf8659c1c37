# The failover deadline was missed because a rejoin waited

**Found by** independent testers (models) and a [review of the checker](../strict-failover-deadline.md). The SDK reported an interruption on time, but postponed or cancelled its request.
Behind a path with 800 ms of delay, and after a stall of a node that was out of CPU, media missed the deadline with no request at all.

**Cause.** The client inferred when a failure had begun, from silence and nine hints. A rejoin replaced the peer connection, so the SDK waited up to 5 s to avoid one.

**Fix.** The [watermarks](../watermarks.md) and the ICE restart of a0b6490, in the servers and the Go SDK; [the JavaScript SDK](js-rejoin-waits.md) follows. The old watchdog is deleted, and the strict check is the only one.
The nodes keep sending the hints, which the SDKs of 7f5a4ee need.

## Options

The same 2,000 schedules from seed 70000000, the same servers (474841a) and the same checker, with about 9,220 affected receivers. The old SDK's rejoin counts from its request; its cancelled notices are not counted.

| SDK | Misses | Requests | New sessions | Audio gaps over 1 s | Video gaps over 3 s |
|---|---|---|---|---|---|
| The old watchdog | 465, in 147 schedules | 2,177 | 2,014 | 560 | 201 |
| Watermarks | 0 | 3,479 | 1,407 | 581 | 198 |

Sending the old watchdog's requests at once had left 1 miss for 5,172 new sessions, and covers neither the slow path nor the overloaded node. **No option shortens the gaps**: the extra requests keep the promise, and mostly repair nothing.

Rejoins after one fault, with a third of the links weak, in 30 runs with 271 affected receivers:

| Fault | Old watchdog | Watermarks as in a0b6490 | Final |
|---|---|---|---|
| kill, pause, throttle | 0, 0, 0 | 13, 11, 11 | 2, 2, 4 |
| drain | 1, and 1 miss | 25, and 1 miss | 3 |
| isolate-peers | 1 | 25 | 5 |
| isolate-clients-outbound | 1 | 142 | Not rerun; 139 were for audio, whose rule is unchanged |

Each of the old watchdog's was a new session, and none of the others was. Without a fault, 126 participants on those links had no rejoin in a minute. On the links of `difficult-links.yaml`, 288 had 45 ICE restarts in a minute, before the last two video rules below; the old SDK sent no request.

## What differs from a0b6490

| Finding | Change |
|---|---|
| Without a0b6490's fallback stream, slow links pause many tiles, and each held the video watermark | Only as many paused tiles count as 1.2 times the estimate is owed. The highest estimate of 3 to 6 s counts only after a fault of the node's network: always using it made 119 rejoins for video in 60 runs, against 3. |
| A link on which video comes and goes rejoined at each stop | Not while some client of the node has no loss, and not twice in 30 s |
| A partition that also stopped the store made every silent room rejoin: 1,488 rejoins of 2,160 members | While every member still sends here, no standby has taken the room. 805 remain, after the connections between nodes have timed out. |
| Those requests made gateways report lost media, and the minority took rooms: 150 needless takeovers in 60 runs, against 2 before | Only a request that has waited 1.6 s counts. 9 remain, and the audio loss is lower than before. |
| An idle screen, or a camera that sends nothing, has no frame for a new owner | Its sender's other packets stand for it |
| A lone speaker stayed with an owner that received nothing | Its silence needs the worker's input |
| With a round trip of 1.2 s no rejoin ended, and sessions were replaced every 10 s | At most 400 ms of delay counts toward an age. A longer path is told late by the rest. |
| Sessions, not members, have a beacon | `acceptsBeacon` replaces the protocol version, so the store's format is unchanged |

Shared loss, and the rotation of standbys at a repeated request, were not carried over.

## Changes to the checker and the simulator

These make it more lenient than the optional strict check was. Each followed a finding.

| Change | Reason |
|---|---|
| A tile that is listed as paused has resumed once it has played for 1 s | The message that ends the pause waited for a gateway. The definition excludes only a still picture. |
| A rejoin's 5 s stop while the simulated store has no quorum, and while a restoration waits for a failed node | No node can admit anybody then. |
| A simulated watch retries every 400 ms, as the real client does | It backed off for up to 10 s. |

The checker still adds the gaps of two faults across a pause in speech, which the definition would excuse. It still stops a rejoin's clock while two processes have faults.

We also read the exemptions that the earlier review had left open. The final read's wait of 40 s delays a check and skips none. Away from a fault, an arrival is dated up to 150 ms late, never early.
The definition does not limit keyframe requests or the time to a new standby, and it has a bitrate window for each node's estimates. A final read may still fail without a violation if the scenario leaves the store down; `checks.unread_rooms` counts those.

## Searches

The seeds were fixed beforehand.

| Search | Failures |
|---|---|
| 20,000 from seed 90000000, at 474841a | None, among 91,865 affected receivers |
| 8,000 extended from seed 91000000, at 479a6ec | 3 miss the video deadline. 24 more break promise 1, each with a wipe or a rollback; they were not traced. |

| Seed | Miss | Cause |
|---|---|---|
| 91005473, 91007958 | 166 and 117 ms | A fault of 140 or 10 ms starts no term, and a link kept a tile paused just then |
| 91007180 | 34 ms | A screen seems to have played in time, and the end of its pause came late |
| 71005284, open | 1.8 s | The node lost its output for 240 ms, which lowered an estimate and started no term. 600 runs of such faults had no miss. |
| 81000087, open | 2.9 s over a rejoin's 5 | After new sessions, a screen and cameras on uplinks of 500 kbps deliver no frames for seconds |

The old seeds are scenarios in the search's `testdata`. Under the old SDK, 11088224, 14019562 and 14026638 still miss. In the first, the listener now asks after 0.79 s. In the other two, media is back in time, so they pass through a change of timing.
12017732 and 31001968 pass with either SDK; the second has 2 ICE restarts in place of 7 new sessions.

## Older reports

| Report | Result with watermarks |
|---|---|
| Slow uplinks with queues of 2 s; harsh links with a screen | No miss in 200 runs each; the old SDK had 0 and 1. On the harsh links 28% of the receivers restart ICE, where 9% had got a new session. |
| Two nodes stop receiving 300 ms after a drain | No miss in 200 runs; the old SDK had 20 |
| Round trips of 500 to 700 ms | No miss in 200 runs, and everybody restarts ICE; the old SDK missed in 177 |
| A throttle; a node that loses its output | No miss in 30 runs each, nor in one of `faults.yaml` |
| A gateway fails alone | 1 rejoin among 580 participants |
| Mixed versions, on real processes, one run each | The SDK of 7f5a4ee followed three kills without a rejoin. So did this SDK through an upgrade from 7f5a4ee. A takeover by a node of 7f5a4ee cost each session with a beacon one new session. |

**Cost.** About 7 kbps and 10 packets a second for each receiver, with their feedback; the CPU cost was not measured. An owner reads a room's header about four times a second while it misses a standby or every gateway.
The protocol has `acceptsBeacon`, `keepSession`, `fragment` and one more m-line.

**Tests.** `TestRecoveryDeadlines`, `TestStallOfOverloadedNodeKeepsTheFailoverDeadline`, `internal/testbed/sim/rejoin_test.go`, and `slow-path-of-speaker.yaml` with the other scenarios of `TestPastFindingsStayFixed`.
