> Commit a0b6490 has the code of this entry. That code is not in the product.

# A failure detector that load fools less

## Problem

Heartbeat replies waited for the control loop and for the workers' probes, and a takeover loads both. Each remedy had added a state
(slow, recovering, damped, a reported longest stall), and the run on 400 machines still had 3,166 needless takeovers. Every timeout
also assumed a local network. All real-time figures below are from a 32-core machine that was busy with other work.

## Where to answer

| Option | Verdict |
|---|---|
| Authenticated UDP on its own socket | Not built. It needs a port, keys, and the TCP path as well for as long as a cluster has old nodes. It would avoid the failures that remain below, if its reader had a thread of its own. |
| **On the goroutine that reads the mesh connection** | Chosen. The loop publishes a state every 50 ms. The format is unchanged, and a reply still follows the notice of a takeover, which the roster proof needs. |

That removed the event loop's urgent tasks. The timeout now follows the peer's measured lateness, and the observer adds its own recent stalls.
The change added 1,054 lines and removed 848, tests aside, so the aim of less code was missed. An idle node with 180 members
uses 42 to 43 ms of CPU a second, against 38 before.

## The cascade model

    go test ./internal/sfu/control -run '^$' -benchtime 1x -bench Cascade -core-count 1.4 -cluster-seed 11

The model changed meanwhile, from media first to threads that share the cores equally. One seed's result moves by a hundred with any change of timing.

| Step | Model | Needless takeovers, by seed from 0 |
|---|---|---|
| 7f5a4ee | Old | 510 |
| Replies outside the loop | Old | 97, all in modelled passes of over a second, which reported no progress |
| The same | New | 44, 496 |
| A worker is judged by its progress, not by its probe's delay | New | 44, 11 |
| 450 ms for an owner over its capacity | New | 61, 16, 85: no gain that the noise would show |
| The model no longer queues a reply a second time, as the mesh does not | New | 4, 127, 229; after unrelated changes, 0 and 312 on seeds 1 and 2 |
| 700 ms for a room whose clients are still connecting | New | 1, 0, 172 |
| The final code, seeds 11 to 13 | New | 148, 0, 1, with 435, 104 and 282 rejoins |

So the goal of none is missed. In every case traced, rooms had lost all three holders. Their 20 to 50 DTLS handshakes at once then ran ahead of the
heartbeats, or the machine had under a quarter of a core left for reading its connections. Limiting the handshakes that compute at once is the next thing to try.
`scenarios/cascade.yaml`, with real workers and no triple failure, had none in one run.

## Real processes

Five nodes with 78 callers ran on one core, beside 48 busy loops for 20 s.

| Code | Unplanned takeovers | Rejoins | Mean audio loss |
|---|---|---|---|
| 7f5a4ee | 170 | 550 | 42.6% |
| This detector, with the old watchdog | 0, and 5 needless moves that are fixed since | 1 | 0.25% |
| With watermarks, two runs; the generator fell behind in the first | 0, 0 | 72, 41 | 2.1%, 0.7% |

`bench/scale/run.sh` with 400 nodes was invalid: beside the other work the load average passed 700, and only 7,252 of 72,308 members were admitted.
Eight healthy nodes lost 55 rooms even so. The logs have 73,000 failed mesh handshakes, which are redialled without backoff and probably sustained the overload.
With `NODES=100 SEED=7501`, 18,334 members had no refusal or violation, and only the six failed nodes were taken over. That run exposed
false quarantines, which [gray-failures.md](gray-failures.md) describes. The same run after that fix had none, and no needless move.

A rolling upgrade from 7f5a4ee under that release's clients had no unplanned takeover, rejoin or violation:

    go test ./test/process -run RollingRestart -previous-executable OLD_BINARY

## A shorter timeout

Nine nodes, 60 rooms of two or five, a third on weak links, and seven single faults a run, in `sim` on seeds 7301 to 7305. A fault affects 25 to 70 receivers, so its p99 is its maximum.

| Gap at p99, ms | Audio, 200 ms | Video, 200 ms | Audio, 150 ms |
|---|---|---|---|
| All seven faults | 535 to 598 | 597 to 754 | 499 to 579 |
| `kill` | 272 to 526 | 315 to 800 | 307 to 531 |
| `pause` | 471 to 683 | 527 to 698 | 409 to 689 |
| `isolate`, `isolate-inbound` | 483 to 758 | 491 to 930 | 448 to 644 |
| `isolate-clients` | 546 to 650 | 572 to 818 | 545 to 602 |
| `throttle` | 445 to 531 | 457 to 779 | 455 to 1,089 |
| `partition` of a zone | 158 to 213 | 206 to 344 | 155 to 250 |

150 ms does not reach the goal of 500 ms either, and would move rooms on a virtual machine's ordinary pauses. The timeout stays at 200 ms.

## Distance

A delay now counts from when the reply is due. The measured round trip falls at once and rises slowly, so a stall does not enter it.
`distant-zones.yaml` had no refusal, needless takeover or violation in `sim` on seeds 7201 to 7205, nor in `load` at `--scale 0.6`.
Gaps at p99 were 0.71 to 0.80 s for audio and 0.96 to 1.28 s for video in `sim`, and 7 to 10% of the affected clients rejoined.

One mistake was mine: the longest round trip left out silent peers. A node whose only two peers had failed then took every answer of the
store for late, and never took over. That broke promise 3 in 17 of 60 seeds of one schedule, and in none after the fix.

### The admitted call without media for 117 s

That run's logs are gone, so this is a reproduction of its symptoms. The old code with zones 260 ms apart and a short pause during the joins
gave 34 to 127 refusals, and 16 to 33 members never admitted, in five seeds. A store request crosses the zones up to three times, and its timeout was 500 ms. A standby in
the wrong zone took a room over and could never commit its claim: it failed 210 times in a row, until the run ended. Inherited sessions kept their media. Newcomers waited
for that claim, and so does a member whose join was acknowledged but not yet replicated. The worst such member lost 64% of its audio.
With timeouts that follow the round trip, two of those seeds had no refusal.

## The terms of the gap

| Term | Audio | Video |
|---|---|---|
| Until the next heartbeat, and the timeout; none after a crash | 200 to 250 ms | The same |
| The nomination or keyframe request reaches the sender, and its media returns | Its round trip, up to 160 ms | The same, and 20 ms except for the speaker |
| The next frame | 20 ms | 33 ms |
| To the receiver | Half its round trip, up to 80 ms | The same, and the keyframes' transfer |
| Floor for two clients at 160 ms, with no loss or queue | 460 to 510 ms | Over 490 to 540 ms |

A trace of each gap found one further term. Audio waited for the receiver to acknowledge the nomination, a round trip that only video needs. It now follows the nomination.
On eight seeds, the p99 after a hang went from 604 to 529 ms, and after a crash from 394 to 341 ms; other changes to the media path landed between those runs.

The table pools 40 new seeds of twelve rooms on three nodes, with a third of the links weak. Each row has 1,110 receivers, and no violation.

| Fault | Audio p50 / p99, ms | Video p50 / p99, ms | Rejoins |
|---|---|---|---|
| `kill` | 135 / 383 | 273 / 935 | 1 |
| `pause` | 351 / 510 | 464 / 1,070 | 8 |
| `isolate-inbound` | 355 / 518 | 479 / 954 | 2 |
| `isolate-clients` | 388 / 572 | 506 / 1,015 | 11 |
| `throttle` | 332 / 593 | 443 / 1,075 | 16 |
| `isolate-clients-outbound` | 629 / 881 | 739 / 1,097 | 337 |

The goals of 500 and 800 ms are missed. Audio after a hang is near its floor. The video gap ends with a room's last tile, and in the traced cases one sender had lost a request
or a keyframe, or its link had just collapsed. Each repetition costs 350 ms, since Chromium ignores a second request within 300 ms.

| Option | Verdict |
|---|---|
| Nominate during the suspicion | Not built. A client never returns to a lower nomination, so this is only a shorter timeout. The witnesses and client checks already run meanwhile. |
| Send the first keyframe request twice | Not built. It uses one of the three that a sender may get in 3 s. |
| Date an outbound silence by the newest acknowledged packet | Not built. Feedback from distant clients would no longer postpone it, but small nodes would report more false silences. |

## Less code

Lookups, the cleanup of the store and the gateway links now have packages of their own, and the statistics of keepalive checks are gone. The failover code is still larger than at
7f5a4ee, which handled no gray failure. The rules for the longer timeouts were not removed, since only a model could have shown that they are needless.
