> Commit a0b6490 has the code of this entry. That code is not in the product.

# The tail of the failover gap

## Problem and method

The goal after any single failure is a p99 gap of 500 ms for audio and 800 ms for video. Video missed it after every kind of fault, and audio by 400 ms when a node could not send.

Runs have three nodes and twelve rooms, with the links of `peak.yaml` and its room sizes up to 18. Tuning runs fail the busiest node every 6 s. Reported runs have one fault each, at 7.5 s.
Receivers are pooled over the seeds. One sender delays a whole room, so a p99 moves by 50 to 100 ms between similar builds.

## Stages

| Stage | Usual cost | In the tail |
|---|---|---|
| Detection | 1 ms after a crash, 200 to 250 ms after a hang | 400 to 650 ms for a node that cannot send |
| The claim in the store | None; media does not wait for it | |
| The sender's path switch | Its round trip, up to 160 ms | 20 ms for each lost nomination |
| The receiver's path switch | Half its round trip, and 80 ms to apply the offer; it overlaps the sender's | |
| The next frame | 20 ms for audio, 67 ms for a fallback stream | **350 ms for each lost request or first keyframe** |
| To the receiver | Half its round trip, and the keyframes' transfer | **Up to a second if the link is slower than the inherited estimate** |

For two clients at 160 ms, the floor is 260 ms for audio and 310 ms for video after a crash. After a hang it is up to 510 and 560 ms.

## Video

1. A sender gives its fallback stream a keyframe when its selected pair changes, so that a lost request costs nothing. Chromium accepted the call 1 to 12 ms after the event, in five runs. Other browsers ignore the option.
2. A fallback keyframe is one packet, so its loss left no gap to NACK. The new owner now requests the packets before the first delta frame, and hides what the previous owner may have sent.
3. A lossy receiver gets no sharp stream until feedback covers a fallback keyframe. In one trace the node had sent at 1,585 kbps into 399 kbps, and learned of a dropped fallback keyframe 450 ms later.
4. Those first fallback keyframes are sent twice.

| Video p99, and share over 800 ms | Crash, 2,200 receivers | Hang, 3,000 receivers |
|---|---|---|
| None | 898 ms, 1.3% | 1,108 ms, 5.9%, on other seeds |
| All four | 605 ms, 0.1% | 777 ms, 0.7% |
| Without 1 | 730 ms, 0.6% | |
| Without 2 | 667 ms, 0.5% | |
| Without 3 | 590 ms, 0.1% | 858 ms, 1.5% |
| Without 4 | 619 ms, 0.2%; within the noise | |

Sending the request twice would serve every browser, but uses two of a sender's three requests. It was not built.

What remains is mostly a link that collapses within a second of the fault. A crash now stalls a tile for about 25 ms between good links, 80 ms from a weak sender, and 120 ms between weak links.
The traced case between good links was a camera that ignored the request, probably since the previous owner had sent one within 300 ms. An unrequested camera keyframe would cure that, and
would often double the largest frames of a browser. It was not built.

## A node that cannot send

Distant clients acknowledge old packets for a round trip and their queue after the fault, and each acknowledgement postponed the owner's report of silence.
The last column is for four pairs on four nodes, with round trips of up to 600 ms, up to 15% loss and outages, and no fault.

| An acknowledgement counts | Audio p50 / p99, ms | Needless takeovers in runs of 2 minutes |
|---|---|---|
| Always | 627 / 846 | 0 in 20 |
| If its packet is 25 ms newer than any before, or it answers an ICE check | 486 / 744 | |
| The same, with checks dated too | 400 / 543 | 27 in 20 |
| If its packet is newer at all | 510 / 828 | |
| As in the third row, or if acknowledgements keep 70% of their usual rate | 454 / 696 | 19 in 30 |
| **That, and always for 2.5 s after a false silence** | See the results | 0 in 30 |

The third row also reported a silence whenever all queues grew together. The checks that followed cost collapsed links their audio, and two tests failed.
The needless takeovers had another cause: a standby counted a distant client's responses to the checks of the previous silence.

## Rejoins

| Case | Cause | Before | After |
|---|---|---|---|
| `rfc8867.yaml` | Both clients of a worker had a competing TCP flow, which ended its delivery term every 6 s. A run of 64 clean packets on any worker now counts for all. | 66 | 0, also on seeds 9401 and 9402 |
| `difficult-links.yaml` | The same, for 43 of them. Of the rest, 19 are audio behind a queue of up to 3 s. | 59 | 22 |
| A room of 18 on 320 kbps, after a crash | Tiles that had been paused before counted as missing. The first row's fix had made that far more common. | 14 | 0 |
| Repeated isolation, 3,400 receivers | The new owner resumed more fallback streams than the link could keep, and each that it paused again held the watermark. | 59 | 33 |
| `all-hands.yaml` | All 300 links fall to 300 or 400 kbps at once. That is a shared loss, so every paused tile must resume. | 563 | Not changed |

No safe evidence clears the node in the last case. The standby's checks were 55% late in one such collapse, and only 10% in another. Timely heartbeats would hide a limit on the clients' side of the node.
The dispersion of packet pairs would show that each client's own link is slow, but a limit with a queue for each flow looks the same. Neither was built.

A hung standby that cannot be replaced, as among three nodes, also costs rejoins in rooms that it does not own: about 25 in 40 runs, mostly receivers under 600 kbps with a paused tile.

## Gray failures

A node that returned from an isolation of about 2 s quarantined itself, because it heard no client. As a first standby it then took rooms and handed them on 50 ms later.
With repeated isolations, 12.6% of the video gaps were over 800 ms, and 0.8% are now, on other seeds.

A moderate rate limit drops too few ICE checks for the comparison with the standbys. A shared loss of 2 s now also suffices if most peers' replies are late too, and were not before.

| Ten seeds each | Runs that were empty within 5 s, before | After |
|---|---|---|
| 25% loss, 4 to 8 clients | 9 | 10 |
| 25% loss, 10 to 24 clients | 10 | 10 |
| 5 Mbps, 4 to 8 clients | 3 | 4 |
| 12 Mbps, 10 to 24 clients | 3 | 6 |
| 35 Mbps, 38 to 60 clients | 8 | 8 |

The other runs include limits that the node's traffic seldom or never reached. Two took 8 and 11 s.

## Cascades

`BenchmarkCascade` at 1.4 cores had 149, 40 and 61 needless takeovers on seeds 58, 63 and 66, and none on the other thirteen from 51 to 66. In seed 58, one victim had 438 members at a capacity of 338, and answered 500 ms late.

The commit "Wait for the clients' report before replacing an overloaded owner" gave such a node 1 s, unless its clients reported silence. On 18 nodes of 1.05 cores, 16 seeds had 358 needless takeovers without it and 398 with it.
Applying it to every owner with late replies gave 228 against 249 in five of them. It was removed.

## The second loss of audio on 400 machines

It was not reproduced. In `sim`, 6 of 30 nodes were lost silently (four seeds), and 2 of 8 with a pause of the busiest heir 1.2, 2.5 or 4 s later (ten runs). All long losses began at a fault, and the longest at the second fault was 1.2 s.
On local processes, 2 of 12 nodes were isolated (three valid runs), and the longest loss was 480 ms. So a standby chosen among dead nodes is not a sufficient cause.
The report attributes 5 s to a fault, which in that run included the needless takeover at 216 s. That, or the generators with bad networks, may explain it.

## Results

These are from f7b195f, which has other changes to the media path too, and b12ecf3. Seeds 9201 to 9240 gave 975 and 941 receivers for each fault, with no violation, new session or needless takeover.

| Fault | Audio p50 / p99, ms | Video p50 / p99, ms | Rejoins | Before: p99 of audio and video, rejoins |
|---|---|---|---|---|
| `kill` | 122 / 404 | 227 / 624 | 6 | 424, 903, 9 |
| `pause` | 340 / **538** | 428 / **823** | 8 | 542, 1,074, 18 |
| `isolate-inbound` | 341 / **591** | 437 / **876** | 14 | |
| `isolate-clients` | 363 / **542** | 451 / 750 | 11 | |
| `throttle` | 327 / **599** | 416 / **864** | 18 | |
| `isolate-clients-outbound` | 449 / **597** | 532 / **848** | 28 | 932, 1,231, 409 |

| Goal | Result | Met |
|---|---|---|
| Gaps of 500 and 800 ms | Above | Only after a crash |
| Under 0.5% new sessions with a third on cellular traces; seeds 9201 to 9215 | 2 of 402 after a hang, 1 of 348 after a lost zone, and 6 of 402 with the store down. Four of those six missed a sender on 7 kbps. | Not with the store down |
| Rejoins without a fault there | 263 in 45 runs of 17 s, or about 21 a participant-hour | |
| `gray-failures.yaml`, seeds 9301 to 9305: empty within 5 s | The last move came 1.7 to 2.1 s after the loss, and 0.3 to 0.8 s after the limit. | Yes |
| Its worst-1% stall within a quarter of that without faults | 2.45 / 2.42, 2.08 / 2.12, 2.12 / 2.13, **2.93 / 2.24** and 2.18 / 2.18% | In four of five |
| `distant-zones.yaml --scale 0.3`, the same seeds | No needless takeover, and gaps of 687 and 956 ms. No refusal in separate runs of the joins, on 4f9c30c. | Yes |
| No needless takeover in the cascade model | Three of 16 seeds had some. 400 processes were not run. | No |
| Less failover code | These changes add about 200 lines. | No |

One `load` run on 4f9c30c, with four nodes on a busy machine and seed 9501, kept every promise. Each fault affected about 20 receivers.

| Fault | Longest audio gap, ms | Longest video gap, ms | Rejoins |
|---|---|---|---|
| `kill` | 331 | 486 | 0 |
| `pause` | 439 | 628 | 0 |
| `isolate-clients-outbound` | 733 | 856 | 8 |

The 6,000 schedules from seed 52000000 passed, half of them before the last two changes. Gaps in browsers were not measured again.
