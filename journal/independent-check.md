> Commit a0b6490 has the code of the passages that it added to this entry ("Real processes and browsers, from 2e52c81 to d99c054", "Packets, rooms that span nodes and admission, from 7d1c401 to 3286be8", "The shorter join, parity and startup probes, at dd6fe25").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/independent-check.md` shows the passages.

# Independent check on separate machines

Done by a model that had not written the servers or the checkers. 30 virtual machines: 3 stores, 2 gateways, 10 forwarding nodes and 14 generators, at a 1,500-byte MTU.
The scenario is scenarios/churn.yaml, with about 70 joins and 70 leaves a second. Power loss drops unsynced writes and closes no connection.
The evidence is the clients' records, merged, and a final read of every roster. The roster goes through Porcupine.

## Runs

| Run | Commit | Participants | Faults | Violations |
|---|---|---|---|---|
| A | 97eb25e | 13,887 | Power loss of a node, the store's leader, a gateway, and all stores with a node; partitions, both ways and one way; pause; an emptied store disk; drain | 0, but two faults went unchecked |
| B | 9342d3d | 16,024 | Those two; a leader that receives nothing; a split of the servers; an isolated gateway; a destroyed and replaced store machine; a node cut from its clients; power loss of every server | 39 of promise 3 |
| C | df9994a | 13,270 | Most of both, and a node whose packets to clients are dropped | 61 of promise 3 |
| D | 2950848 | 13,270 | As C, with the same seed | 4 of promise 3 |

## What is promised, and what was seen

| Source | Promise | Result |
|---|---|---|
| README 1 | Acknowledged joins and leaves survive, in one order | Held in every run, with no room unread |
| README 2 | Decodable streams | Held |
| README 3 | Audio in 1 s and video in 3 s, or a rejoin | Broken by partitions between a node and its clients; see below |
| README 4 | At most 110% of the estimate | Held; the highest window was 106.5% |
| README 5 | No call is dropped | Held. The cluster was never short of capacity, so admission was not tested. |
| failover.md | A hung or isolated owner costs 200 to 250 ms and 1.5 round trips | Median audio gaps of 380 to 490 ms, on links with round trips of 20 to 160 ms |
| failover.md | A room can fail over while the store is down | Held, with no rejoin. Its new standby waits for the store. |
| failover.md | When owner and standby both fail, clients rejoin and the roster is kept | Held when every server lost power |
| operations.md | A store member returns on an empty disk, and a majority from a power loss, with no command | Held |
| failover.md | A drain costs under one round trip | Not checked: an external drain is judged as a crash |

## Findings

1. **The test was blind to two faults.** A shard dated a fault by the node's last packet. A node that receives nothing, or has lost its rooms unawares, keeps sending RTCP,
   so its takeovers counted as spurious and promise 3 was not checked. `--fault-at TIME=IP:PORT` now dates it by the last audio. A restarted node also counted as failed until it
   next owned a room, which reported 13.9% of the time as unprotected.
2. **A node cut from its clients kept its rooms.** It answered heartbeats, and the gateways told the SDK that the owner was alive. The gap lasted as long as the partition, 9 s.
   Neither `sim` nor `load` had such a fault. After the fix the longest gap was 615 ms.
3. **The same in one direction.** The first fix looked for silence, and here the clients' packets still arrive. 61 of 62 receivers waited 6 s for a rejoin to the same node.
   After the second fix the median gap is 714 ms, but four receivers in one room ran the clock to 1.06 or 1.07 s. **This is still open**, and that fix needs at least 8 sessions on the node.
4. **Not explained:** after the node that receives nothing, the p99 time to a new standby was 7.2 and 7.4 s in runs C and D, which is the length of the fault. The goal is 3 s.

In the split of the servers (run B), each side took over rooms of the other within 400 ms, and no promise broke. Promise 3 was checked there for only 46 receivers, because
a shard cannot date a fault of a node that keeps some of that shard's rooms.

The runs on 60 and 400 nodes are in [scale.md](scale.md).

## Final check, after the last fixes

By a second reviewer, who wrote none of the servers or checkers apart from the small fixes in [review.md](review.md). Each run was made once, on
seeds not used before. `sim` ran at fbb2ad2. `load` ran at 7f10e97 on one machine, with half the rooms because another measurement shared it; the generator kept up.
Commit 90b01bf changed the uplink code afterwards, and is not covered.

| Driver | Scenario | Seeds | Participants | Violations | Highest 2 s window |
|---|---|---|---|---|---|
| `sim` | faults.yaml | 60311, 60312 | 1,139 and 876 | 0 | 107.2% |
| `sim` | faults.yaml | 60313 | 1,124 | **1 of promise 3** | 107.3% |
| `sim` | overload.yaml | 60311 to 60313 | 390, of whom 216 were refused | 0 | 107.2% |
| `sim` | The churn scenario below | 60311 to 60313 | 1,570 to 1,940 | 0 | 107.0% |
| `load` | faults.yaml, `--scale 0.5` | 60314 | 484 | 0 | 106.6% |

**The violation is open.** After the `throttle` at 80 s, the weak receiver `steady-9.0` was owed 5 of its 15 tiles. Its video was back after 3.78 s, and it was not told to rejoin.
`steadycall sim scenarios/faults.yaml --seed 60313` repeats it. Seeds 9101 to 9103 of all three scenarios had passed at 040fa74.

| Promise | Evidence that the checker reads | Seen to fail on real records | Result |
|---|---|---|---|
| 1, roster | Each client's requests, acknowledgements and changes, and a final read; Porcupine | Yes, when `load` wiped every store disk | Held; no room unread |
| 2, decodability | Decrypted packets as they enter the link; none was unobserved | No, only in its unit tests | Held |
| 3, failover | Each affected receiver's frames and rejoins | Yes | Broken once in 4,611 receivers affected by a failure |
| 4, bitrate | Bytes entering the link, and the estimate in each packet | No, only in its unit tests | Held |
| 5, dropped calls | Each admitted client's outcome | Yes, when the only node stayed down | Held |

The goals for a single failure, and the documents' claims, in the four runs of faults.yaml:

| Goal or claim | Result |
|---|---|
| Under 1% rejoin | Met: none after a single failure or a zone's. When three of six nodes died at once, 23 to 54 receivers rejoined. |
| Audio gap p99 of 600 ms | Missed in 3 of the faults, with 616 to 740 ms |
| Video gap p99 of 1.2 s | Missed in about half of the faults, mostly with 1.2 to 1.7 s |
| At most 3 keyframe requests | Missed in every run, with 4. The churn scenario reached 5. |
| A new standby in 3 s | Met, except while the store is down and after `isolate-inbound`, where it took 7 to 9 s, about the length of the fault |
| A drain loses under 100 ms of audio on good links | Met in three runs, with 60 ms; 160 ms on seed 60312 |
| No takeover without a fault | Met |
| A room fails over while the store is down | Met, with no rejoin |

```yaml
name: churn
duration: 120s
cluster: {sfu_nodes: 5, zones: 3, gateways: 3}
links:
  good: {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
  weak:
    rtt: [60ms, 160ms]
    jitter: 10ms
    reorder: 1%
    loss: [2%, 8%]
    burst_length: 2
    down: &swing {swing: {min: 300kbps, max: 5Mbps, every: [2s, 8s]}}
    up: *swing
rooms:
  - {name: brief, count: 12, size: {2: 50, 6: 50}, links: {good: 67, weak: 33}, stay: [1s, 12s], replace: true}
  - {name: talks, count: 4, size: 8, codec: vp9-svc, view: speaker, screen_shares: 1, links: {good: 67, weak: 33}, stay: [10s, 40s], replace: true}
  - {name: lobby, size: 60, cameras: 4, links: {good: 67, weak: 33}, stay: [3s, 20s], replace: true}
faults:
  - {at: 12s, action: kill, target: "sfu:busiest", recover_after: 4s, every: 24s}
  - {at: 24s, action: pause, target: "sfu:busiest", recover_after: 3s, every: 24s}
  - {at: 18s, action: wipe, target: "store:leader", recover_after: 2s, every: 36s}
  - {at: 30s, action: kill, target: "gateway:busiest", recover_after: 3s, every: 36s}
```

## Check after two standbys, room partitions and the recovery deadlines

By a third reviewer, who wrote none of the servers or SDKs, and of the test bed only the three corrections below. The final runs are at **2c17efb**, on one machine, each once,
on new seeds. The generator kept up in every `load` run.

| Driver | Scenario | Seeds | Participants | Affected | Rejoins | Violations |
|---|---|---|---|---|---|---|
| `load` | faults.yaml | 760001 | 950 | 624 | 29; 28 after three nodes died at once | 0 |
| `load` | keyframe-storm.yaml | 760002 | 2,160 | 732 | 0 | 0 |
| `load` | overload.yaml | 760003 | 174, and 216 refused | 48 | 0 | 0 |
| `load` | Each of the nine actions on a node, a zone, a gateway, a store member and all stores; churn, and a room of 48 on two workers | 761001 to 761004 | 1,376 | 655 | 0; 3 others in the runs | 0 |
| `sim` | faults.yaml | 762001 to 762003 | 1,010 to 1,088 | 670 to 769 | 0 to 2 | 0 |
| `sim` | overload.yaml | 762001 to 762003 | 174, and 216 refused | 48 | 0 | 0 |
| `sim` | All 81 pairs of action and target | 763001 to 763081 | about 100 each | | | **2 runs, promise 1** |
| `sim` | 100 random scenarios: overlapping faults, rooms of 1 to 70, screen shares, links with outages | 764000 to 764099 | | | | **2 runs, promises 1 and 5** |

Three single-threaded runs of keyframe-storm.yaml in `sim` exceeded the reviewer's timeout of 400 s and have no result.

| Promise | Result |
|---|---|
| 1, roster | Held unless every store disk was lost. Two runs ended 1 to 1.4 s after such a store returned, before its idle rooms were written back. In the other two the rooms' holders were lost or cut off too. |
| 2, decodability | Held, with no nonce reused |
| 3, failover | Held in these runs. **Two cases from earlier seeds still fail**: audio after 1.04 s when two nodes stop receiving 300 ms after a drain, and video after 3.3 s on a throttled node while a zone is paused. Neither client is told to rejoin. |
| 4, bitrate | Held; the highest window in `load` was 107.0% |
| 5, dropped calls | Held, except where the roster was lost |

The goals for a single failure were missed in the `load` run of faults.yaml: audio p99 in 2 of 7 such faults (618 and 778 ms), video p99 in 5 (1.25 to 1.58 s),
and 4 keyframe requests once.

| Other claim | Method | Result |
|---|---|---|
| A quiet room does not rejoin | Chromium and Firefox, with no fault, after a kill and after a pause: a lone presenter, all muted, silent microphones, a still screen. Earlier commits also with no microphone, a frozen camera, hidden tiles and a captured tab. | No rejoin. Viewers of a canvas that emits no frame rejoined 2.1 s after each takeover (at bf9cd3a), which restored the picture. |
| No rejoin without a fault | 40 random scenarios in `sim`, at a27e4a6 | 11 among 2,267 participants, all in scenarios with link outages |
| No media after the reply to `remove` | Go SDK with blocked signalling, in a room of 72 on three workers; a paused standby, then the owner killed | Held |
| Rolling upgrade from 94b16c8 | Three orders of roles, two of them at d7e27bc; also the old generator against new servers, at a27e4a6 | No rejoin; audio gaps of at most 106 ms in the upgrades |
| No data race | Servers built with `-race`: a spread room with faults (d7e27bc), and a node overloaded into shedding (ecac054) | No report and no violation. The overloaded run lost 35% of its audio. |

### Audit of the test bed

1. **`new_standby_p99_ms` had become wrong.** It counted the standby that was being promoted, so a cluster with no node left reported 22 ms. Fixed in 2eb1407.
   It now means "protected again", usually by the second standby, and is not comparable with the figures above.
2. **Pending rejoins** now cover later faults. That is more lenient, and matches the promise. One that never completes is now a dropped call (4e21946).
3. **Later tiles** count toward the owed number once they play. That is more lenient, and matches the definition of the gap.
4. **A keyframe that a fault dropped** before the tap was blamed on the node. Corrected in a27e4a6, for exactly those streams.
5. The search became stricter, and tolerates no class of failure. No scenario in `scenarios/` changed. The generator gives a large room's cameras their own loops, and
   delivers downlink packets up to 4 ms late in bursts. The first removes delay that was the generator's own; the second can only add measured delay.

The checker of promise 3 can still fail. A node was mutated to forward no audio to the sessions that it inherits, with 56 affected receivers:

| SDK | Violations |
|---|---|
| Without its recovery deadline | 53 |
| Emits `Rejoining`, and never sends the request | 33 |
| Unchanged | 9 |

So the checker accepts the event as "told to rejoin", although the request may follow 2 s later or never. In 133 random scenarios with about 5,000 affected receivers, no pass rested on
a cancelled rejoin. Each deadline is just under the promise's limit, so a pass by rejoin says that the user was told, and not that media was back: gaps of 4 s and more pass that way after overlapping faults.

## Check after the rules for missing senders

By a fourth model, which wrote none of the code. The fixes for its findings changed the product during the check, so it was repeated on new seeds. Each run was made once.
The binary had one addition, which printed every rejoin notice from the records. The generator kept up in `load`.

| Driver | Commit | Scenarios | Seeds | Violations |
|---|---|---|---|---|
| `sim` | 1ec92b3 | faults.yaml, overload.yaml and keyframe-storm.yaml; peak.yaml and all-hands.yaml on the first seed | 941001 to 941005 | 0 in 17 runs |
| `sim` | eb12b75 | The same | 942001 to 942005 | 0 in 17 runs |
| `sim` | 4e76130 | The same | 943001 to 943005 | 0 in 17 runs |
| `load` | c656123 | The first three, at full size | 944001 | 0 in 3 runs |

### Findings

None is a violation, so no search could find them. They came from reading the changes since 22c77a9, and from small scenarios written to match. JavaScript was read, and run only for the second.

| Defect | Measured | At 22c77a9 | State |
|---|---|---|---|
| The Go SDK rejoined every 6 s while a member was offline after a drain or a kill | 15 rejoins among 25 affected | 0 | The loop ended with 9ff842a. **4 needless rejoins remain.** |
| Each stall of 200 ms made the clients of a node that sheds tiles rejoin | 147 rejoins by 12 clients in 40 s, 6% audio loss | 0, no loss | Fixed in 9ff842a. **All 12 now violate promise 3**, as at 22c77a9. |
| The previous SDK looped against new servers | 71 rejoins by 6 clients | 0 | The flag was renamed in 9ff842a; not run again |
| A takeover by a node that sheds tiles made its clients rejoin just before their snapshots came | 14 and 15 of 16 | 0 | **9 and 4 of 16 at c656123**, and all 16 are notified. Some never regain their owed tiles in the remaining 15 s; at 22c77a9 the first seed's longest gap was 2.83 s. |
| The Go SDK took a new session's gateway for late (84e4009) | 55 cancelled notices in 1,804 joins with no fault | 37 | 43 at c656123 |

The shedding cases set the simulator's `cpuPerPacket` to 600 and 400 microseconds. The takeover has two rooms of 16 on two nodes, with a kill at 20 s. Egress caps caused no rejoin.

### Is a notice "told to rejoin"?

At 4e76130, 61 of 7,049 receivers were notified after a single node failure, and 13 rejoined. After a hang or a partition it was 38 and 4 of 1,905.
None of these passed because of a cancelled notice; two receivers did after the failure of a zone or of three nodes. So the published results do not rest on that reading.

It is still weaker than the promise's words. The SDK emits the notice while it has decided not to rejoin, and the checker stops the clock from then on, with no bound on the request.
What holds is "media resumes, or the application learns of the interruption in time". Gateway failures alone notified 30 of 100 clients in one scenario, with no rejoin.

### Changed tests

| Change | Verdict |
|---|---|
| `takeover_test.go`, `watchdog.test.js`, and "own speech" in `recovery_test.go` | As strict or stricter |
| "missing sender" in `recovery_test.go` | Weaker: the request moved from 2 s to 5.8 s. The notice is still required within 1 s. |
| "tile that the node withholds" in `recovery_test.go` | Weaker since c656123: the request moved to 7.5 s, and only the JavaScript test requires the notice within 3 s |
| Room lifetimes in the checker | Sound: a room may restart only 10 minutes after every member's leave was acknowledged |
| Arrival marks in the checker | More exact: the error of an estimated delay was unbounded, and is now at most 150 ms |

## Real processes and browsers, from 2e52c81 to d99c054

The checker wrote none of the code under test, except the four fixes marked below. Its signalling client was written from the protocol's manual.
Media came from the JavaScript SDK in Chromium and Firefox, with the capture time drawn into every frame. Three network namespaces each held a store member, a gateway and a node.
The machine's 32 cores had a load average of 20 to 100.

The checker reported each of six mutations of a record: a lost join, a changed roster order, a dropped call, a lost and a reordered message, and a lost webhook.
The media check failed, as it must, when every node was paused. The bitrate check had no such control.

| Check, at d99c054 | Result |
|---|---|
| 30 kills, pauses, drains, partitions and wipes under 131 signalling clients, in rooms of 2 to 70 (seeds 85003, 85111, 85229) | No violation in 1,180 joins, 787 leaves, 209,495 message deliveries and 3,348 webhooks. Three data gaps were announced. |
| Media of three Chromium clients through ten kinds of fault | Longest gaps: audio 490 ms, video 582 ms. With every node killed, a rejoin and 594 and 1,048 ms. |
| Captured bytes against the polled estimate, on a link of 300 kbps to 5 Mbps with takeovers | At most 100% in 909 windows of 2 s; 100 and 101% in two earlier runs |
| Upgrade from 7f5a4ee with that commit's SDK, then three takeovers, two beside a new client | No rejoin and no lost message. Longest gaps: audio 220 ms, video 353 ms; 300 and 437 ms in earlier runs. |
| Stale, empty, corrupt and full store disks, and the data of three earlier commits | Nothing lost |
| Turning on a microphone, camera and screen with no quorum | At most 37, 355 and 871 ms |
| Muting 300, until the last client has the change | 553, 702, **1,086 and 1,156 ms** beside seven other clusters; 412 to 538 ms at bf198e8 alone. One process ran all 300 clients. |

| Defect | State |
|---|---|
| A room's first screen share never appeared while the store had no quorum (5 of 5). | Fixed |
| Standby coverage read 3 of 3 for over 20 s after both standbys were firewalled. | Fixed |
| A drain dropped the quality records of an ended room whose webhooks were undelivered. | Fixed by the checker: the room keeps standbys and moves. |
| A call with 21 s on a 150 kbps uplink read "Nothing noticeably limited the call". | Fixed by the checker: slow samples are counted, not averaged. |
| The connection rating ignored the uplink. | Fixed by the checker, from the browser's estimate |
| The rating read fair on a clean link with one thin sender. | Fixed by the checker. Rating by loss was tried first, and read good at 306 kbps with three tiles at 90p. The node now sends `downlinkSlow`, after 3 s. |
| A drain 5 s after a speaker's browser vanished makes each muted listener rejoin twice. Their video gap is 150 ms. | Reproduced and fixed in simulation (ede85b3). In two runs of five drains, neither Chromium nor Firefox rejoined, and the vanished member left after 37 s. |
| The browser test of one keyframe request for a camera and a screen failed 5 of 9 runs, from 21c6488 to aa839e1. | Fixed in the test. The guess that the node sent the camera's request first was wrong. Hiding the stage removed the camera's tile, and in 4 of 4 traced failures Firefox subscribed to it 40 to 62 ms after the screen. The test now moves the stage out of view, and again checks the FIR after a takeover. |
| Firefox stopped showing a camera for at least 18 s in 3 of 48 runs of that test, at a load average of 130 to 190. | Fixed; see [slot-changes.md](slot-changes.md). In the one run inspected, both slots kept decoding, but the tile's merger received no frame after writing its first. A fourth run timed out on the screen. Neither recurred in 12 full runs at a load average of 63, or in 60 that ended after the share began. |
| With two gateways at their join limit of 150 under an open file limit of 200, and one down for 35 s, 116 of 300 members without media timed out. | Fixed later; see [admission-limits.md](admission-limits.md) |
| A rejoin that replaces the peer connection shows one black frame in each tile. | Fixed |

Variants of a configuration file (30) and a scenario (28), as editors and people save them, were read correctly or rejected. None was misread.

Not checked: promise 2 at the level of packets (only that shown frames are intact and never go back), random packet loss, media in large rooms, SRTP replay at a new owner,
the memory limit of a paused collector, and a real WebKit.

## Packets, rooms that span nodes and admission, from 7d1c401 to 3286be8

The model that made this check wrote none of the code under test, except the store's checksums, its check of old logs, its client's check of new connections and the gateway's share of open files.
It kept the previous section's signalling client, roster checker and browser page. It added a media client on pion's STUN, DTLS and SRTP, which imports nothing from this project.
That client sends three VP8 layers and a fallback stream with their true references in the payload. It checks each frame's reference, each nonce and the 2 s windows at its socket.

Good links have a round trip of 40 ms. A third are weak: 120 ms, 4% loss and 400 kbps to 5 Mbps. Their loss and queue exist only in the feedback, so the node adapts, but gaps are shorter
than on real links. About half of the cameras lose 3% of their uplink packets. A gap runs from the last frame's capture, so it is about 140 ms without a fault.
All processes ran in network namespaces on ten cores of one busy machine. Each run was made once, at f6c1323 or 3286be8.

The checker reported a removed frame, added bytes and a reused nonce. Its check of promise 3 failed in the case of the last upgraded gateway, below.

| Check | Result |
|---|---|
| A room of 32 in sections of 8 on five nodes, beside three small rooms, with churn and 29 faults (seeds 92001, 92002, 92005) | No violation in 326 joins and 1.4 million frames. The highest window was 104.3%. |
| Of those, kills of one node, two nodes or a zone, also without store or gateways | Longest gaps: audio 257 ms, video 1,095 ms. No rejoin. |
| Pauses and partitions of a node | 542 and 758 ms. No rejoin. |
| A firewall that drops a node's media | 787 and 1,009 ms. Four of 71 clients restarted ICE. |
| Every node, or every process, killed and restarted | All clients rejoined, with 1,719 and 1,844 ms at most. |
| Admission by egress, with three nodes of 20 Mbps, and then two nodes and a gateway killed | 24 admitted and 10 refused. No call was dropped. |
| Admission by CPU, with three nodes on one core, and the same faults | 192 admitted and 2 delayed. No call was dropped. |
| 21 faults under 131 signalling clients (seeds 92003, 92004) | No violation in 839 joins and 153,430 message deliveries. One data gap was announced. |
| `unavailable` during partitions of a zone | None of 384 was fatal without `retryAfterMs`. |
| SRTP audio packets replayed to a new owner after a kill, a drain and two kills | None of 100 was forwarded when they were over 6.5 s old. All 100 withheld ones were. |
| Mute, demotion and the end of a room across sections; an unmute without the store | Enforced, the mute also after a takeover |
| Upgrade from 7f5a4ee with a page and the SDK of that commit in Chromium, in a room of 31 that spreads meanwhile (two runs) | No rejoin and no lost message. Longest gaps: audio 160 ms, video 253 ms; 220 and 418 ms in three takeovers afterwards. |
| The same with the new client at protocol version 1, in a room that grows from 36 to 68 (two runs) | No violation and no rejoin. Longest gaps: audio 147 ms, **video 2,733 ms**, against 662 ms before the upgrade. Such clients have no fallback stream. |

| Finding | State |
|---|---|
| A new owner forwards replayed packets of the last seconds: 100 of 100, at 7d1c401. Its replay window is as old as its replica. | **Open**, and now a documented limit |
| In a room that spans nodes, a removed member got frames captured 3 and 92 ms after the reply to `remove`, in 2 of 15 successful removals. Their node had just been paused or cut off. | **Open** |
| If the only upgraded gateway dies, members outside the first section cannot resume. They got no new tile, and lost their media at the fourth move. They also retried every millisecond. | The retries are spaced now (679f139). The changelog states the limit. |
| `remove` answered 503 in three of four cases in which a host was cut off. | As documented. The two that were repeated succeeded. |

Three alarms were the checker's own mistakes. A node resends audio with its original send time, and can divide a frame into other packets than its sender did. And with four speakers, each listener lacks one.

Not checked: replayed SRTCP, VP9, H.264, screen shares, TCP and TLS, Firefox, and separate machines.

## The shorter join, parity and startup probes, at dd6fe25

By a reviewer who wrote none of the code under test, with a new media client and checker that import nothing from this project. The client follows docs/protocol.md, but takes the
SSRC layout and the estimate extension from the source. It has four variants: protocol version 1; version 2 without parity; the passive role with `omitFallback`; and the early join with
the partial answer and parity. Good links have a round trip of 40 ms. A third are weak: 120 ms, real loss of 5% down and 2% up, and a queue at 400 kbps to 5 Mbps.
A gap is the time to the first frame captured after the fault, or any longer interval that starts within 1.5 s. A good link is owed every tile, and a weak one a single tile.

Each run was made once, on one busy machine; the generator stalled for at most 152 ms. In each, the checker detected eight alterations of the record: a lost join, swapped changes,
a removed frame, a reused nonce, an audio gap, a video gap, added bytes and a dropped call. The same runs at 5af488f (seeds 97001 to 97007) showed findings 2 and 4, but not 3.

| Check | Result |
|---|---|
| A room of 28 on up to four of five nodes, three small rooms, churn and 26 faults (seeds 98001, 98002) | Promises 1, 2, 4 and 5 held in 355 joins, 271 leaves and 2.4 million frames. |
| Of those, kills of nodes, the store's leader and a gateway, also together and without the store | Longest gaps: audio 448 ms, video 951 ms |
| Pauses; drains | 740 and 2,185 ms; 190 and 628 ms |
| A firewall that drops a node's outbound media | 1,094 and 1,050 ms; see finding 3 |
| Every process killed and restarted | All rejoined, and had media within 1.1 s of readiness. |
| Admission by participants, and by egress, then four faults (98003, 98004) | 215 admitted and 149 refused. No call was dropped. See finding 2. |
| Promise 4, with the startup probes | The highest window of all runs was 105.8%, and the highest first window of an epoch 104.7%. |
| Parity and timestamp labels, recomputed from the manual | All 16,473 parity packets and every label matched. No client got parity unasked. |
| The early join in Chromium and Firefox: direct, through nginx, with the request's or the response's header removed, with a token of 4,069 bytes, and at a gateway of 7f5a4ee | All joined. No token or display name reached a URL or a server's debug log. At level `info`, nginx logged the header of a 9 KB token, which is over the limit. |
| Upgrade from 7f5a4ee under 50 clients and three browsers with that commit's SDK (98005) | No violation and no lost message. The browsers did not rejoin; their longest gaps were 219 and 354 ms. One of 119 other clients got a new session. |
| The disks of 7f5a4ee, opened by new store members with no node running (98006) | All 60 keys were identical. |

| Finding | State |
|---|---|
| 1. **A Chromium tile on a clean link showed no frame for 4.7 s, with no rejoin**, after its node, a gateway and the store's leader were killed together. In 204 moves of a browser, four other tiles froze for 1.8 to 3.05 s; the longest, in Firefox, rejoined at 2.6 s. | **Open**, with no known cause. Another load saturated 20 of the 32 cores during that freeze and two of the others, so it may be no miss of promise 3. The freezes of 1.9 s after a drain and of 3.05 s preceded that load. No freeze recurred in the 68 traced moves. At b12ecf3, one of 76 moves froze a Firefox tile for 1.5 s: its sharp slot received frames but decoded none until another keyframe, and its fallback stream ended first. These counts cannot show or exclude a regression. |
| 2. **A surge outruns admission by egress.** Three nodes of 25 Mbps held over 75 members after two surges of 30 joins in 1.2 s. After failures, even of one node, tiles stayed paused as `overload`, some for over 25 s. That missed promise 3 in 99 of 287 pairs of receiver and fault; 58 of them had no rejoin. | **Open**, and the same at b12ecf3. Everyone kept audio and at least one tile. |
| 3. Behind the firewall, two clients of protocol version 1 had audio gaps of 1,024 and 1,026 ms and did not rejoin. Those of version 2 rejoined at 0.8 s. | **Open.** Without beacons, any packet resets the watchdog. This was the run in which the generator stalled longest. |
| 4. With the manual's nginx example, restarting both gateways in a row cut signalling for 9.9 s, because nginx avoids a failed upstream for 10 s. | Fixed in the manual. With `fail_timeout=1s` on each upstream server it was 1.0 s. |
| 5. The goal of under 1% rejoins was missed: 10 rejoins for 142 moved clients after single kills and pauses, and 20 of 42 after a pause 5 s after both other nodes had restarted. | Weak links also rejoined without a fault, here and at b12ecf3. This client has no FEC, so the SDKs may rejoin less. |

Not checked: browsers on lossy links, and so their parity decoder; the Go SDK; VP9, H.264 and screen shares; TCP and TLS; admission by CPU; partitions between servers; webhooks; and separate machines.
