# Independent check on separate machines

Done by someone who had not written the servers or the checkers. 30 virtual machines: 3 stores, 2 gateways, 10 forwarding nodes and 14 generators, at a 1,500-byte MTU.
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
