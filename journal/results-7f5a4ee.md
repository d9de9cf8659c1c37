> Commit a0b6490 has the code of this entry. That code is not in the product.

# Results up to commit 7f5a4ee

These are the measurements and limits that the manual of that release stated, with their commands and conditions. "Now" and "present" refer to
that release. The [README](../README.md#figures) links to the current figures.

## Smoothness

These figures are from synthetic clients, on seeds that were not used for tuning. Measurement defines them, and
Browsers has those of real browsers. No run on this page had a violation or a refused join. The `sim` runs are of commit `2b9866a`.
The `load` run is of commit `9b6ccf8`, and ran on one virtual machine with 32 AMD EPYC vCPUs.

### The peak

    steadycall sim scenarios/peak.yaml --seed 911    # and 912
    steadycall load scenarios/peak.yaml --seed 4701

About 900 participants for 5 minutes, a third on weak links, with a crash each minute.

| Figure | `sim`, two seeds | `load` | Goal |
|---|---|---|---|
| Video stall, worst 1% | 7.4%, 7.9% | 8.0% | 2%: **missed** |
| Video stall, weak links | 3.8% | 4.0% | 0.5%: **missed** |
| Video stall, good links | 0.2% | 0.3% | |
| Audio loss, worst 1% | 1.8%, 1.9% | 1.8% | 1.5%: **missed** |
| Quality, weak links | 62% | 64% | 55% |
| Quality, good links | 93%, 94% | 94% | 90% |
| Underruns, weak links | 4.2%, 4.3% | 4.7% | 5% |
| Median estimate error, weak links | 10% | 9% | 20% |
| Delay between good links, p95 | 70 ms | 75 ms | 150 ms |
| Failover gap, audio, p99 | 421 ms, 436 ms | 425 ms | 600 ms |
| Failover gap, video, p99 | 1.06 s, 1.07 s | 1.06 s | 1.2 s |

Gaps between frames are measured in capture time, as behind a playout buffer. By decode time the mean stall is 6.0 to 6.3%, against 1.5 to 1.6%.
On good links, the few windows that count for underruns and estimate error are at a session's start, and can show close to 100%.

About three quarters of the stall on weak links follows a fall of the link's rate. A fall by more than about half fills the link's 300 ms queue
before feedback can report it, and costs each tile 370 to 530 ms. In large rooms half of all stall is tiles that the node has already paused,
while the notice waits in that queue. An oracle that knows each rate one round trip late scores 3.8% for the worst 1% and
1.2% for weak links, at 57% quality.

### The all-hands

    steadycall sim scenarios/all-hands.yaml --seed 921    # and 922

| Figure | Two seeds | Goal |
|---|---|---|
| Mean stall | 3.2%, 2.6% | 1%: **missed** |
| Quality | 42%, 41% | 55%: **missed** |
| Keyframes a sender minute | 15, 14 | 30 |
| Layer switches a tile minute | 0.9, 0.7 | 6 |

The node's egress allows each receiver 2 Mbps, while quality is measured against up to 4 Mbps. All links follow one schedule, so the stall
depends on the few deep falls that a seed draws. Performance has this scenario on real processes.

### Other links

One `sim` run each, with the scenario's own seed. The traces of `recorded-links.yaml` are not in the repository.

| Scenario | Link | Stall | Audio loss | Quality |
|---|---|---|---|---|
| `recorded-links.yaml` | Twelve 3G traces, while above 300 kbps | 2.0 to 7.5% | 0.5 to 5.2% | 47 to 71% |
| `rfc8867.yaml` | 5.1, variable capacity | 0.5% | 0.1% | 62% |
| | 5.2, two flows | 0.3% | 0% | 79% |
| | 5.3, congested feedback | 0.1% | 0% | 100% |
| | 5.4, three flows | 0.2% | 0% | 77% |
| | 5.6, a long TCP flow | 18.1% | 0.3% | 15% |
| `difficult-links.yaml` | 3 s buffer | 3.4% | 2.0% | 71% |
| | 20 ms buffer | 1.8% | 0.4% | 67% |
| | Steady policer | 3.6% | 0% | 70% |
| | Swinging policer | 11.2% | 0.3% | 51% |
| | 10% reordering | 2.8% | 0.6% | 62% |
| | 50 ms jitter | 5.7% | 2.7% | 64% |
| | Loss in bursts of 8 | 5.7% | 1.3% | 56% |
| | TCP flow for half the run | 7.6% | 3.9% | 55% |

Beside a TCP flow, frames are late whenever its queue is nearly full, and the call keeps well under half of the link.

## Browsers

Chromium 156 and Firefox 153. A shaped link is a UDP relay on loopback around the load generator's link emulator. Signalling gets the link's delay, but
not its loss or rate.

The figures below are from one 32-core AMD EPYC virtual machine that ran other work too.

### A lossy, stepping downlink

    node test/browser/experiments/downlink.js [--firefox] [--timeline]    # 2 minutes, about 8 cores

One receiver shows four Chromium senders at 720p, one of them speaking. Its downlink steps 5 Mbps, 300 kbps, 2 Mbps and 600 kbps
every 6 s for 96 s, with 5% loss each way, 100 ms RTT and a 200 ms queue.

| Server and receiver | Frozen | Paused | Link use |
|---|---|---|---|
| Steadycall, Chromium, three runs | 0.8%, 0.9%, 1.8% | 22 to 23% | 53.6%, 56.3%, 55.4% |
| Steadycall, Firefox, one run | 1.5% | 24% | 58.9% |
| LiveKit 1.13.5, Chromium, defaults | 42.1% | none reported | 22.4% |
| The same with `allow_pause` | 47.5% | none reported | 20.2% |
| The same with `allow_pause` and `use_send_side_bwe` | 40.7% | none reported | 21.3% |

- **Frozen** is the share of unpaused tile time inside a gap of over 200 ms between presented frames. A tile that is
  owed and paused counts as frozen. Unlike the synthetic clients' stall, it has no 400 ms deadline.
- **Paused** is the share of all tile time. At 300 kbps, Steadycall plays one tile of the four.
- **Link use** is the size of the complete audio and video frames, each counted once, over the link's capacity.

On this link Steadycall asks for a playout delay, and the browser buffers audio and video for about 300 ms. Concealed audio is 0.5 to 0.8% in
Chromium and 1.4% in Firefox. LiveKit had the same layers and link, and `livekit-client` 2.26.3; its driver is not in this repository.

`experiments/uplink.js` puts the same steps on a Chromium sender's uplink; see The uplink.

### Takeover

    node test/browser/experiments/takeover.js --faults 30 [--round-trip-ms 150 --loss 0.05]    # 2.5 minutes, 6 cores

Two Chromium clients and one Firefox client send 720p while the room's owner fails 30 times in a row, about 4 s apart: by SIGKILL, SIGSTOP and SIGTERM in turn. A gap
lasts from the signal until the browser plays audio from the new owner, or has presented its video in every tile. The goals are a p99 of 600 ms and 1.2 s. No client rejoined.

| Link | Fault | Audio, Chromium | Audio, Firefox | Video, Chromium | Video, Firefox |
|---|---|---|---|---|---|
| 40 ms RTT | SIGKILL | 122 to 255 ms | 146 to 301 ms | 218 to 426 ms | 313 to 634 ms |
| 40 ms RTT | SIGSTOP | 342 to 540 ms | 411 to 491 ms | 391 to 622 ms | 502 to 884 ms |
| 40 ms RTT | SIGTERM | 176 to 532 ms | 254 to 427 ms | 317 to 573 ms | 480 to 781 ms |
| 150 ms RTT, 5% loss | SIGKILL | 262 to 414 ms | 356 to 439 ms | 364 to 780 ms | 801 to 1,295 ms |
| 150 ms RTT, 5% loss | SIGSTOP | 484 to 605 ms | 566 to 663 ms | 566 to 966 ms | 993 to 1,879 ms |
| 150 ms RTT, 5% loss | SIGTERM | 262 to 499 ms | 384 to 558 ms | 425 to 725 ms | 939 to 1,473 ms |

- On the lossy link both goals are **missed**, mainly by Firefox. The two runs and a further browser test shared the machine.
- A draining owner forwards until the handover, so the SIGTERM rows overstate the interruption.
- On a lossy link the node asks for a playout delay. Firefox applies it to the first picture too.
- A standby waits up to 250 ms longer for an owner that is overloaded. Both browsers follow a second takeover without a new offer.

## Failover

### Known limits

**Promise 3 can be missed.** The watchdog acts on what reaches the client, and in these cases that is too little or too late:

| Case | Frequency |
|---|---|
| Faults overlap, and the notice or the media comes up to 170 ms late | A few in 100,000 random schedules. Seeds 11088224, 12017732, 14019562 and 14026638 are unresolved; three have a throttled node. |
| A sender's or receiver's own path delays media by 0.7 s or more, so that frames from before the failure look like a recovery | About 1 in 1,000 to 3,000 runs on links made for it: uplinks of 300 to 400 kbps, or queues of up to 2 s |
| A node that has paused tiles for lack of CPU stalls, and is not taken over | Always. Those tiles stay paused, and no client is told, since rejoins would deepen the overload. |

The gap after a hang exceeds 1 s where both the speaker and the listener have a round trip of over about 500 ms, as by satellite. They are then told to rejoin.

| Limit | Consequence |
|---|---|
| The watchdog tells the application at the deadline | Its request for a new session can follow up to 5 s later, and is dropped if media returns. A failed gateway or a weak link alone can cause a notice, and rarely a rejoin: 43 and 1 in 1,804 joins without a fault. |
| A member with a microphone is offline during a takeover or drain | Those who hear nobody are told, and rejoin once if that lasts 5 s, to no use. |
| Links with outages | About 5% of receivers rejoin after a single failure where a third of the links are cellular, mostly needlessly. |
| Snapshots | One ends a tile's measured gap, although the tile stays paused. |
| A node with only two or three clients, all on very poor links | It is sometimes taken over needlessly: 30 times in 2 hours of six such rooms. |
| A fault between a node and only some of its clients | It is not detected; those clients rejoin. |
| Firefox over TCP | It draws its local port at random. If another socket has it, that join or ICE restart fails, and the client rejoins 5 s later. |
| One of two zones fails silently with a gateway, and with the store's leader or majority | The takeover waits for the clients' report, which adds about 150 ms. If none of them is at a surviving gateway, it waits until they resume there. |
| Two of three zones fail silently at once | The same. |
| Every store disk is lost | A room loses its roster if no copy is left or reachable. A silent node delays all joins and leaves by 30 s. |

### Measured

The goals after a single failure are a p99 gap of 600 ms for audio and 1.2 s for video, under 1% of rejoins, and at most 3 keyframe requests to a sender in 3 s.
A third of the clients below are on weak links (60 to 160 ms, 2 to 8% loss). No run had a violation or a spurious takeover.

"Notified" counts the receivers that were told of a rejoin within 5 s of the fault, even if it was cancelled. "Protected again" usually means by the second standby.
With fewer than 100 affected receivers in a run, the p99 is the maximum. Over five seeds of `steadycall sim`, the first three columns are totals and the others are ranges:

| Fault, seeds 943001 to 943005, commit `4e76130` | Affected | Rejoins | Notified | Audio gap p99, ms | Video gap p99, ms | Keyframe requests | Protected again p99, ms |
|---|---|---|---|---|---|---|---|
| `keyframe-storm.yaml` | 3,618 | 8 | 17 | 345 to 518 | 878 to 1,074 | 2 to 3 | 127 to 249 |
| `overload.yaml` | 234 | 1 | 1 | 291 to 607 | 719 to 1,360 | 2 | 122 to 339 |
| `faults.yaml`: pause, isolate, isolate-inbound | 681 | 2 | 16 | 479 to 820 | 701 to 2,135 | 2 to 3 | 273 to 754 |
| isolate-peers | 479 | 1 | 12 | 202 to 387 | 819 to 1,560 | 3 | 333 to 519 |
| throttle | 745 | 1 | 10 | 543 to 801 | 978 to 1,170 | 2 | 280 to 315 |
| drain | 1,120 | 2 | 7 | 177 to 208 | 851 to 1,058 | 3 | 475 to 1,626 |
| kill while the store is down | 576 | 7 | 8 | 325 to 637 | 747 to 1,200 | 2 to 3 | 132 to 379 |
| kill of a zone | 368 | 8 | 11 | 344 to 1,117 | 683 to 1,606 | 2 | 95 to 996 |
| kill of three nodes of six | 653 | 69 | 87 | 426 to 1,041 | 896 to 1,360 | 2 | 853 to 1,396 |

One full-size run of each scenario with `steadycall load`, on one machine with 32 cores:

| Fault, seed 944001, commit `c656123` | Affected | Rejoins | Notified | Audio gap p99, ms | Video gap p99, ms | Keyframe requests | Protected again p99, ms |
|---|---|---|---|---|---|---|---|
| `keyframe-storm.yaml` | 720 | 7 | 14 | 477 | 941 | 3 | 147 |
| `overload.yaml` | 48 | 0 | 1 | 371 | 971 | 2 | 134 |
| `faults.yaml`: pause, isolate, isolate-inbound | 128 | 1 | 3 | 527 to 743 | 1,252 to 2,463 | 2 to 3 | 326 to 398 |
| isolate-peers | 92 | 0 | 2 | 166 | 1,215 | 3 | 633 |
| throttle | 155 | 0 | 2 | 742 | 1,586 | 2 | 353 |
| drain | 213 | 1 | 2 | 209 | 786 | 3 | 1,438 |
| kill while the store is down | 77 | 6 | 7 | 543 | 1,010 | 2 | 308 |
| kill of a zone | 49 | 0 | 1 | 288 | 649 | 2 | 111 |
| kill of three nodes of six | 133 | 12 | 13 | 1,384 | 1,426 | 2 | 1,335 |

So `keyframe-storm.yaml` meets every goal, and the gap goals are often missed after a hang or a partition. Rejoins exceed 1% when a zone fails or the store is down.
After a single node failure, 0.2% of the receivers rejoined in `sim` and 1.0% were notified; in `load`, 0.7% and 1.9%.
A drain lost 60 to 100 ms of audio in a row between good links.

| Check | Result |
|---|---|
| `steadycall search --first-seed 14000000 --count 40000`, commit `9b6ccf8` | Two miss promise 3; none breaks another promise. |
| 20 minutes of `steady.yaml` on real processes: 450 members with churn on three nodes, confined to two cores | No takeover, rejoin or violation. 640 members exceed that cluster's capacity, and about 560 are admitted. |
| `isolate-clients-outbound` on a node with one pair, 120 runs | The longer of the two audio gaps is 0.7 to 0.8 s at the median and 1.06 s at most; 3 of 240 receivers rejoin; no violation. |
| `go test ./internal/sfu/control -run RandomFault -schedules 10000` | Checks that the control plane converges after dense, overlapping faults |

## Performance

Figures are from a virtual machine with 32 AMD EPYC vCPUs, Linux and Go 1.26, with encryption and with the load generator on the same
machine. On loopback a node also pays for part of its clients' receive path. The same binary varies by 20% or more between runs, with the load of the host.
CPU is user and kernel time of the `sfu` processes.

### Cost

    steadycall load scenarios/node-cost.yaml --seed 4601    # and 4602, 4603

600 participants in rooms of six on two nodes, each the other's standby, with no violation. The two versions ran alternately on an otherwise idle machine.

| | Commit 9b6ccf8 | `baseline`, commit abcd70d | Goal |
|---|---|---|---|
| Participants a core | 583, 517, 806 | 257, 300, 363 | |
| CPU for each packet, in plus out | 3.0, 3.4, 2.2 µs | 7.1, 6.1, 5.0 µs | 3 µs: **missed** in two runs |
| Packets a second | 340,000 | 330,000 | |
| Memory for each participant | 0.76 to 0.77 MB | 1.12 to 1.16 MB | 1 MB |
| Video stall | 0.03 to 0.04% | 0.09 to 0.10% | Under 0.1% |
| Delay, p95 | 80 ms | 65 ms | |

By the medians that is 1.9 times `baseline`, and by pairs 1.7 to 2.3 times. Other runs took up to 4.4 µs.
System calls for packets and AES-GCM take 45% of the time, about 1.5 µs a packet, so a node is at 2.2 times that floor. The rest is mostly memory latency and thread wake-ups.

| What the cost depends on | Effect |
|---|---|
| Clean links | Their frames wait up to 24 ms and are padded to equal sizes, so that they leave as one segmented datagram. That adds 15 ms to the p95 delay and about 4% to their traffic. |
| Lossy links | They are not batched, and cost about 8 µs a packet. |
| Transparent huge pages | About 9% less CPU. The kernel's setting must be `madvise` or `always`. |
| UDP GRO on the generator's sockets | About 9% less CPU. It stands in for a network card that segments UDP. |

### Against LiveKit

    bench/livekit/compare.sh LIVEKIT_SERVER 12 --duration 34s --seed 611    # and 612, 613

The same 600 participants on each server, at the same time, with nothing else on the machine. [bench/livekit](../bench/livekit/README.md) has LiveKit's settings.

| | Steadycall | LiveKit 1.13.5 |
|---|---|---|
| Participants a core | 449, 461, 429 | 60, 54, 53 |
| CPU for each packet | 3.9, 3.8, 4.1 µs | 37, 35, 37 µs |
| Memory for each participant | 0.74 to 0.75 MB | 9.3 to 10.0 MB |
| Packets a second | 340,000 | 269,000, 311,000, 308,000 |
| Video stall | 0.10, 0.05, 0.07% | 16, 0.7, 1.8% |
| Quality | 99% | 57, 93, 87% |

The ratios are 7.5, 8.5 and 8.1, against a goal of 3. LiveKit was saturated in the first run, at whose start the machine was not yet idle.
LiveKit is cheapest on one thread: 100 participants a core, with 90 participants at 91% quality. Steadycall's two nearly idle nodes had 355 in that run, a ratio of 3.6.

### Time inside the node

This is the time from a datagram's arrival at the host until everything that it caused at once has been handed to the kernel. It includes the socket buffer and the worker's 4 ms tick,
and excludes the waits for a batch or the pacer. A node exports it as the histogram `steadycall_sfu_residence_seconds`, and `load` prints it as "In node".

| Load | p50 | p99, three runs |
|---|---|---|
| `node-cost.yaml` | 2.2 ms | 4.9, 4.9, 4.9 ms |
| `single-2-120`: 720 participants on two cores, 80% of the default limit | 2.1 to 2.6 ms | 30, 80, 47 ms |

The goal of a p99 under 10 ms at 80% of capacity is **missed**. A garbage collection takes about 100 ms and competes with the workers for their cores; it is frequent while the heap grows, which
covers much of these 36 s runs. With 642 participants the p99 was 9 to 10 ms.

### The load generator

It needs about a core for each 170 participants with cameras. On 24 cores it drives 3,700, which saturates a node of 8 cores.

### Joins

    steadycall load scenarios/join-surge.yaml --workers 1 --scale 0.93 --duration 12s
    go test ./test/process -run '^$' -bench JoinCost -benchtime 1x

| Test, on one machine of 32 vCPUs | Result of three runs | Goal |
|---|---|---|
| 19,000 joins in 10 s, without media | Acknowledged within 101, 39 and 37 ms at p99 | 100 ms |
| The same while the store's leader is killed | 1,016, 583 and 535 ms | 1.5 s |
| 20,000 joins a second for 3 s (`bench/surge/run.sh`) | About 700 ms. Joins queue, so this rate is not sustained. | 20,000 a second |
| The nodes' CPU time for one join with media | 3.2 to 7.4 ms | 2 ms: **missed** |

### Capacity

    bench/capacity/run.sh EXPERIMENT...

Each node is confined to its own cores, and the participant limit is lifted. Ranges are of three runs of 22 to 30 s, joins included, on an otherwise
idle machine. Links are good and rooms have six cameras, unless stated. No run below broke a promise.

| Experiment | Load on a node | Cores | Quality | Stall | Participants a core |
|---|---|---|---|---|---|
| `paired-2-120` | 120 rooms, and as many as standby | 2 | 92 to 94% | 0.10 to 0.13% | 541 to 629 |
| `all-hands` | One room of 300 on lossy, shifting links | 2 | 48% | 4.6 to 5.5% | 341 to 394 |
| `single-1-50` | 300 participants, no standby | 1 | 99% | 0.05 to 0.06% | 584 to 719 |
| `single-8-400` | 2,400, no standby | 8 | 94 to 95% | 0.08 to 0.09% | 503 to 538 |
| `separate-8-400` | 300 on each of eight unrelated nodes at once | 1 each | 98 to 99% | | 495 to 573 |
| `audience-4-111-9` | 999 in rooms of 9 with 8 cameras, speaker view | 4 | 97% | 0.3% | 448 to 505 |
| `audience-4-1-1000` | One room of 1,000 with 8 cameras, speaker view | 4 | 97 to 99% | 0.3% | 597 to 610 |

| Goal | Result |
|---|---|
| Two cores hold 120 rooms | Met, at about two thirds of both. With a single peer to stand by for, admission refused up to 1.7% of the joins. |
| Two cores hold the all-hands | Met, at under half of both and with no shedding. Its stall and quality come from its links. |
| 85% of linear scaling from 1 to 8 cores | **Missed** against one core on an idle machine, with 73% by the medians. Against eight unrelated nodes it is 97% (508 to 539 in the same series of runs), so the loss is in the machine, which the generator shares. |
| A flat cost from small rooms to 1,000 | Met. A receiver in the room of 1,000 costs about as much as in rooms of 6, and less than in rooms of 9. |
| A burst of 500 joins causes no stall | Met. In `join-burst`, 504 join with cameras in 1 s beside 396 on two cores. The running calls had 0.06% stall and 99% quality; the newcomers had video after 2.3 s at p99. |
| 2 ms of CPU a join | **Missed**; see the cost of a join. |
| An idle node uses under 1% of a core | Met: 0.8% in one run of `idle`. |

### Overload

A worker that is over 92% busy, or has a backlog, sheds video in steps until it is under that. Under 84% it gives them back, about one step a
second on a half-loaded worker. A takeover raises the level in advance. Nobody is dropped, and the receivers of a worker are at most one step apart.
`steadycall_sfu_shedding_level` shows the level.

| Step | Effect |
|---|---|
| 1 | Frames are batched on every link, and no duplicates are sent |
| 2 | Half the frame rate |
| 3, 4 | At most 360p, then 180p; the senders stop the layers above |
| 5 | A quarter of the frame rate |
| 6 to 8 | After 3 s at step 5: 40%, 80% and all of the tiles pause with the reason `overload`. Audio remains. |

A node that is over 20% busy starts the media of new members at 83 a second for each worker, and at a third of that when it is out of CPU.
A newcomer that does not fit at once stays at step 4 for 2 to 7 s. That is most of the quality that `paired-2-120` and `single-8-400` lack.

In these runs (`JOIN_TIME=5s`) one of two nodes is killed, and the survivor carries 1.3 or 2 times the default limit for the last 12 of 30 s:

| Experiment | On two cores | Quality | Stall | Audio loss | Gap p99, audio and video | Rejoins |
|---|---|---|---|---|---|---|
| `takeover-2-98` | 1,170 | 68 to 71% | 0.2 to 0.4% | 0.2% | 243 to 272 ms, 0.5 to 0.7 s | 0 |
| `takeover-2-150` | 1,790 | 30 to 40% | 2.8, 6.8 and 18% | 0.7 to 2.2% | 342 to 504 ms, 0.9 to 3.9 s | 0, 1 and 20 |

### Limits

- **Plan on 360 participants with cameras for each core**, until you have measured your own hardware. From about 400, a garbage collection starts
  a few seconds of shedding now and then. A participant on a lossy link costs about half as much again.
- **The default limit is 450 for each worker**, the reserve for failover included. That is 85% of the 530 at which a core is fully used. Admission
  also follows measured CPU, but a surge can outrun that, so lower `sfu.max_participants` on slower machines.
- **Shedding is not smooth at twice the limit.** Beyond that, tiles pause, audio is lost, and video may miss its 3 s after a takeover.
- **A room runs on one node**, and admission refuses a member beyond that node's capacity. Rooms of over 1,000 have not been measured.
- **A session stays on its worker.** If calls end or grow unevenly, one worker can shed while another has capacity, until new rooms even that out.
- Beyond about 3,400 clients on a node, packets pass between workers in user space, at a cost that has not been measured.
- Without UDP GSO a packet costs at least a tenth more. macOS makes one system call for each packet.

## Scale

The target is 72,000 participants in 12,000 rooms on 400 forwarding nodes. **Only the simulator has carried it at full size with full media.** These are the largest runs.

| Run | Nodes, participants | Media | Outcome |
|---|---|---|---|
| Separate machines | 400, 72,886 | Light | Valid, and **not clean**: one violation of promise 3, and two cascades of takeovers |
| Separate machines | 140, 25,138 | Light | No violation |
| Separate machines | 60, 10,944 | Full | No violation |
| Simulation | 400, 73,513 | Full | No violation |
| Processes on one machine | 400, 73,394 | Almost none | No violation, but healthy nodes lost rooms |

Every run on separate machines predates the present rules against bursts. What is still unproven there:

- That faults do not spread at 400 nodes. The evidence is a model fitted to that run, and processes on one machine.
- That no promise is missed at 400 nodes, and that the p99 gaps and stall stay within a quarter of five nodes'.
- Full media on more than 60 nodes.

### On separate machines

Every process has its own virtual machine: Linux, a 1,500-byte MTU and a round trip of 2 to 4 ms. Traffic passes through user-space tunnels
that take more CPU than the forwarding node itself, and speeds differ by up to a factor of two. So these runs say nothing about cost.

| Role | Cores |
|---|---|
| Forwarding node | 2, and 4 with full media; 8 for those that hold an all-hands or 120 rooms |
| Generator | 8 for about 600 participants; with full media, 4 for 120 |
| Gateway, store member | 2; at full size 4 |

- **Light media** is `scenarios/full-peak-light.yaml`: the head count, links and surge of `full-peak.yaml`, audio in every room, and one 180p
  camera in a quarter of the rooms and in each all-hands. Smaller runs keep 30 rooms a node. Tokens carry size hints.
- **The worst machines stay idle.** Some lose up to 60% of their CPU time to other guests. Each ran a test load for 8 to 15 s, and those with the most stolen
  time and the longest pauses got no role: 40 of 583 at full size. Some of the rest still lost up to 56% later.
- Each generator runs one shard on real sockets, and `steadycall merge` checks all five promises.
- Faults are power loss, SIGKILL, and isolation by the machine's own packet filter.
- The all-hands' nodes start first, so that they get those rooms. One node with a high `sfu.max_participants` collects over 120 rooms.
- In the runs of 5, 140 and 400 nodes, each generator sent each node's machine a datagram every 20 s, because idle tunnels delay a first packet.

#### Results

Each column is one run, and in none did a generator fall behind. Times are in milliseconds.

| Forwarding nodes | 5 | 60 | 60 | 140 | 400 |
|---|---|---|---|---|---|
| Media | light | light | **full** | light | light |
| Commit | aba3d31 | 6c913c8 | ed7cc17 | c4702f1 | aba3d31 |
| Participants | 966 | 11,079 | 10,944 | 25,138 | 72,886 |
| All-hands of 300 | 0 | 1 | 0 | 0 | 3 |
| Seconds | 240 | 170 | 150 | 95 | 240 |
| Failed nodes | 4 | 4 | 4 | 6 | 7 |
| Violations | 0 | 0 | 0 | 0 | **1**, of promise 3 |
| Receivers affected | 999 | 1,345 | 740 | 1,064 | 1,706 |
| Of those, rejoined | 0 | 0 | 0 | 17 | 94 |
| Audio gap, p50 / p99 | 422 / 655 | 436 / 711 | 490 / 825 | 637 / 1,078 | 407 / 2,087 |
| Video gap, p50 / p99 | 426 / 1,279 | 562 / 1,000 | 643 / 1,477 | 632 / 1,639 | 391 / 1,634 |
| Takeovers without an injected fault | 0 | 44 | 25 | 48 | **3,166** |
| Rejoins in all | 0 | 0 | 2 | 25 | **7,959** |
| First audio in the surge, p99 | 1,666 | 1,698 | 1,930 | 1,925 | 1,869 |
| Video stall, mean / worst 1% | 0.38 / 1.7% | 0.30 / 3.0% | 1.89 / 12.3% | 0.41 / 4.7% | 0.49 / 7.8% |
| Audio loss, mean | 0.27% | 0.17% | 0.29% | 0.18% | 0.27% |

The five-node run has the rooms and links of `peak.yaml`. The 60-node and 400-node runs also lost the store's leader and a gateway. In the
140-node run each node was paused for 160 ms just before its isolation, which selects the slow takeover timeout; one was taken over for the pause itself.
In the 400-node run, the node that was killed in mid-surge had lost most of its rooms to a needless takeover a second earlier.

| Goal, in the run of 400 | Result |
|---|---|
| No violation | **Missed.** One receiver's rejoin came after 1.24 s on the promise's clock, in the first cascade. |
| First audio within 2 s at p99 in the surge | Met: 1.87 s over 20,519 joins in 10 s. |
| No refusal below capacity | Met: none. |
| A node dies with 120 rooms | Met: 137 rooms and 767 receivers, no rejoin, audio gap at most 658 ms and video 1,366 ms. |
| Gaps and stall within a quarter of five nodes' | Met by the median gaps. **Missed** by the p99 gaps and by stall. Six of the seven failures had an audio gap p99 under 580 ms. |
| No fault spreads | **Missed.** Two cascades reached 35 and 50 healthy nodes. Both ended by themselves, and no call was dropped. |
| Busiest node within 1.3 times the median | Met: 219 against 180 participants on the 2-core nodes, before the cascades. |

#### One-way faults

Ten nodes with 1,109 participants at commit 7a5f294 had no violation and no rejoin.

| Fault | Count | Audio gap, maximum |
|---|---|---|
| A node's packets to clients are dropped, and nothing else | 4 | 858 ms |
| A node receives nothing | 1 | 568 ms |
| A node loses its media port in both directions | 1 | 573 ms |
| A node is partitioned from every machine | 1 | 630 ms |

At the earlier commit 2950848, `scenarios/churn.yaml` on ten nodes kept a linearizable roster through a power loss of every server.

### Cascades

`BenchmarkCascade` runs the production control plane of 400 nodes in virtual time, with limited CPU. Its costs are fitted to the machines above, and without the rules against bursts it
gives cascades of the size seen there. One registry cell of 53 nodes has 180 sessions on each. Its busiest node gets six faults in 26 s: twice each a hang after a stall, the loss of 55% of its CPU, and a hang together with two standbys.

    go test ./internal/sfu/control -run '^$' -benchtime 1x -bench Cascade -core-count 2 -cluster-seed 11

| Mean cores of a node | Healthy nodes taken over, seeds 11 to 13 | Their rooms | Rejoins | Most new connections on a node |
|---|---|---|---|---|
| 2, as in the run | 0, 0, 0 | 0 | 105 to 241 | 14 |
| 1.6 | 3, 1, 2 | 28 to 73 | 127 to 756 | 25 |

The rejoins include those of rooms that lost all three holders. With 2 cores, one of three other seeds lost one healthy node. So a fault can still reach a neighbor that is short of CPU, when several nodes have just been emptied.

A real node with a seventh of a core answered heartbeats within 81 ms while 300 peers dialled it. With a tenth of a core and 360 joins in 50 ms it was silent for 0.3 to 1.2 s, and would be taken over.
When all nodes are short of CPU at once, takeovers add to the overload. A machine that pauses for over 200 ms is taken over by design. [journal/cascades.md](./cascades.md) has the analysis.

### Control traffic

It is flat from 12 nodes to 400. At 10 nodes in three zones it is 11 to 17% lower, because a node then has fewer than eight peers in other zones. Each node here has 180 members.

| Nodes | 10 | 12 | 200 | 400 |
|---|---|---|---|---|
| TCP segments a second for each node, on one machine: peers, gateways and store | 466 | 527 | 533 | 522 |
| kB/s, likewise | 28 | 31 | 33 | 34 |
| Messages that a node sends a second, in `BenchmarkClusterSize` | 340 | 390 | 408 at 100 | 411 |

Such a node uses about 35 ms of CPU a second when the machine is busy. On separate machines, with light media and client signalling, a node of 400 exchanged 158 kB/s with 18 peers, and 7 kB/s with 20 gateways.

Without size hints, `BenchmarkPeakBalance` gives the busiest of 400 nodes 1.30 to 1.37 times the median as the surge ends, on seeds 1 to 3. Ten seconds later it has 1.17 to 1.21, after 10 to 19 of 12,000 rooms have moved.

### Ten times the target

The parts have been run separately, on earlier versions. No run had 720,000 clients on sockets.

| Part | Method | Result |
|---|---|---|
| 4,000 real nodes | 100 processes on each of 40 machines, started together, with 20 gateways | All were visible within about 20 s. A gateway then used 0.25 cores and 1 GB, and a store member 0.6 cores. 6,000 signalling-only joins passed every check, at p99 241 ms, and 742 ms while the store's leader lost power. 62 rooms were taken from one busy machine. |
| 720,000 members on 4,000 nodes | The benchmark `TenTimesTarget`, with an in-memory store | Ten nodes were killed and ten hung. Only their 582 rooms were taken over, and every roster matched. A node sent as many messages as at 400 nodes. With all members joining within 10 s, the busiest node had 1.65 times the median. |
| 720,000 members in a real store | `go test ./test/process -run '^$' -bench LargeRoster -benchtime 1x` | The database has 893 MB, and a member uses 1.8 GB. A backup takes 19 s and 4 GB, so give each member 8 GB. |

**The store's write rate breaks first.** It commits about 21,000 joins a second, and ten times the surge is 20,000, so
nothing is to spare. No transaction spans rooms, so rooms could be hashed over several stores; that is not built. Next, while the store is down, every gateway asks
every node for its rooms once a second. And each gateway keeps a connection to every node.

### On one machine

The machine has 32 vCPUs of an AMD EPYC, and 125 GB.

#### In simulation

The simulator models no CPU, so it cannot show a cascade.

    GOMEMLIMIT=102GiB steadycall sim scenarios/full-peak.yaml --seed 4401    # 90 minutes, 17 core-hours, about 80 GB

| Commit 22c77a9; 400 nodes and 73,513 participants with full media | Result |
|---|---|
| Violations, refusals, needless takeovers | 0, 0, 0 |
| First audio, p99 over 20,810 joins in 10 s | 1.58 s |
| Receivers of the six failed nodes, and their rejoins | 1,295, 1 |
| Audio / video gap, p99 | 579 / 1,188 ms |
| Video stall, mean / worst 1% | 1.3 / 7.7% |
| Quality, weak / good links | 63 / 95% |

Stall equals that of five nodes. So does the video gap, within a quarter; the audio gap is a third longer, and includes four isolated nodes, which `peak.yaml` lacks.

#### On real processes

Most members use signalling only; the others are pairs with audio. The faults are SIGKILL for a node during the last joins and for one after them, SIGSTOP for four nodes together with SIGKILL
for the store's leader, and SIGKILL for a gateway. Huge pages are off, each node has one worker, and the generators have a higher priority. So these runs test the control plane, and say little about media.

    SEED=4502 bench/scale/run.sh    # seed 4503 with the last joins of roster.yaml at 90 to 100 s

| 400 nodes, commit 9b6ccf8 or just before | Seed 4502 | Seed 4503 |
|---|---|---|
| Members, of those with audio | 73,394, 300 | 73,115, 300 |
| Last joins, and their acknowledgement at p99 | 21,175 in 30 s, 322 ms | 21,144 in 10 s, 318 ms |
| Generators' lag, p99 | 17 ms | 9 ms |
| Violations, refusals, rejoins | 0, 0, 0 | 0, 0, 0 |
| Healthy nodes that lost rooms, until the generators had exited | **4** | **44** |
| Longest audio gap, of receivers affected | 414 ms, of 6 | 359 ms, of 6 |

The processes take two thirds of the machine, so one burst or a stall of the host makes many nodes look hung at once. Two more runs were invalid because a generator fell behind;
[the journal](./scale.md#400-processes-on-one-machine) has them.
