# Porting the fallback stream to main

## Problem

Commit a0b6490 had the fallback stream, parity and sending by deadline, and was never released. Main had some 60 later fixes in the same files. A cherry-pick conflicted in 400 files, and 63 of main's tests failed on that commit.

## Choice

Main stayed the base. A fallback stream became a `tile` with a `parent`, so that main's replay, idle screen, rewind and beacon code serves it too. The port came as a prepared patch, with these figures (`peak.yaml --scale 0.15 --duration 120s`, mean of 8 seeds, not repeated here):

| | main | a0b6490 | Port |
|---|---|---|---|
| Stall, worst 1% | 8.52% | 2.25% | 2.52% |
| Quality on weak links | 61.0% | 55.8% | 54.1% |

The fallback stream alone gave 4.2%. Sending by deadline to a client without one raised its worst 1% from 8.6 to 14.1%, so two send paths remain.

Not ported yet: the classification of uplink queues, the limiter's transit reserve, early join and keyframe prefetch.

## The estimator

Each row adds one change. `sim`, with `peak.yaml --scale 0.15 --duration 90s` on seeds 31 to 34 and `difficult-links.yaml --duration 60s` on 31 and 32. The worst 1% is one or two members of each run, so it is noise at this size.

| Change | Peak: mean stall | Weak links: quality | Policer: quality | Swinging policer: stall / quality |
|---|---|---|---|---|
| None | 0.283% | 56.0% | 60% | 0.76% / 45% |
| Policer detection by gaps, and cut trials | 0.280% | 55.7% | 62% | 0.74% / 46% |
| Startup probes, and short trains on a steady link | 0.273% | 55.8% | 62% | 0.65% / 46% |
| Wider hysteresis between layers | 0.269% | 56.8% | 64% | 0.59% / 48% |

Three parts differ from commit a0b6490, because they broke main's tests:

- Its detector took a rise of the random loss to 15% for a policer. That much loss is now plausible, unless the link has just shown a policer.
- Short trains slowed the start on a link with 8% loss, so only a receiver with the fallback stream gets them.
- Its shorter backoff restarted a Go camera's layers behind a policer, so uplinks keep main's. They also have no cut trials, and 45% loss in both directions still stalls 47 to 60% of the time, as before.

## What the review of the patch found

| Finding | Result |
|---|---|
| The rewind check exempted screens and `keyframe_requesters`. | The exemption is gone. 3 of 1,000 extended schedules then showed a screen going back by 0.6 to 4.5 s. |
| Two of them: a sender's outage looked like an idle screen, so the node replayed its cache. | Fixed: no rewinding replay during an outage, or for 3.5 s after it. |
| Later searches found three more in 4,000 schedules: a frame that was slow on its uplink also looked like an idle screen, and a report that had waited out an outage moved the capture times. | Fixed: no rewinding replay while packets arrive, and pictures of one stream are compared by their timestamps. |
| The third: a picture loss report crossed the repair of a new owner's keyframe. | Fixed: that replay needs a keyframe that was delivered in full. |
| A client that asks for a keyframe just after a takeover, although it has a picture, still gets the replay. | Open. The node cannot tell it from a browser that has discarded the keyframe. Commit a0b6490 sent a request instead, which needs the browsers' fallback stream to cover the wait. |
| Four tests ran only without the fallback stream. | Each has a variant with it. With large packets blocked, the picture continues at 90p and needs no rejoin. Three variants are open bugs: a needless move, 3.1 layer switches a minute against 3, and 53 keyframes a minute against 48. |

## On real processes

`load scenarios/peak.yaml --duration 240s --seed 7301`, three alternating runs on an idle 32-core machine. The seed tuned nothing. Commit 3b74dd12 also has the new control plane.

| | 59a92dc7 | 3b74dd12 |
|---|---|---|
| Stall, worst 1% | 7.30, 7.38, 7.59% | 1.77, 1.73, 1.81% |
| Audio loss, worst 1% | 1.52, 1.54, 1.57% | 1.29, 1.30, 1.25% |
| Quality on weak links, mean / p5 | 63 / 50% | 55 / 33 to 36% |
| Gap p99, audio | 492, 430, 355 ms | 345, 404, 412 ms |
| Gap p99, video | 1,043, 953, 1,008 ms | 708, 722, 738 ms |
| Rejoins | 5, 3, 3 | 0, 0, 0 |
| Participants a core | 329, 335, 330 | 286, 289, 280 |
| Violations | 0, 0, 1 (promise 3, by 11 ms) | None |

The price is 8 points of quality on weak links and 14% of a core's participants. We have not separated the fallback stream's share of that cost from the control plane's.
