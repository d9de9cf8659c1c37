# Placement by region

## Problem

A room lived on any node. In `global-peak.yaml` good links had a p95 delay of 275 ms, and the worst 1% stalled for 13% of the time.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| The best region | Least root mean square of the members' round trips | The mean picks the majority's region, and leaves India 200 ms from America when Europe is 140 and 90 ms from them. Not measured. |
| Distances | The minimum of heartbeat round trips over 30 to 60 s; each reply carries its node's row | A configured matrix can be wrong. `Peer.RoundTrip` reads 0 for its first seconds. |
| A move | The destination becomes first standby, and the move starts only when every client has checked it | A handover straight to the second standby needs one ICE restart instead of about three, but leaves the room without a standby meanwhile. Not built. |
| An unknown or malformed claim | The gateway's region | A refusal: applications may already use a claim of that name. |
| Contradictory settings | An error in the log, `/status` and an alert | Refusing to start would forbid adding regions by a rolling restart. |
| The nearest gateway | A race of WebSocket handshakes after a head start of 150 ms | HTTP probes cost a second handshake and need their own CSP entry. Racing every redial would multiply the handshakes after a crash, and a near gateway without the owner would win each time. |
| Timeouts in a partition | Nobody times out while any region is silent | First built: only members of the silent region. At `--scale 0.3` with `isolate-peers`, a claimed room then removed a member whom the other side still served. |

## Results

One run each, on four cores of a busy machine. The baseline is a844f4a3. With 88 people the worst 1% is one person.

| `global-peak` | Placement | Stall: worst 1%, mean | Good links' p95 delay | Gap p99: audio, video | Rejoins | First audio p99 |
|---|---|---|---|---|---|---|
| `sim --scale 0.3 --duration 150s`, 258 people | baseline | 13.2%, 1.37% | 275 ms | 967, 1,220 ms | 50 | 2.2 s |
| | regions | 4.5%, 0.44% | 175 ms | 492, 785 ms | 2 | 2.2 s |
| `load --scale 0.05 --duration 130s --workers 1`, 88 people | baseline | 13.1%, 2.23% | 275 ms | 909, 1,402 ms | 29 | 2.1 s |
| | regions | 4.2%, 0.63% | 140 ms | 560, 974 ms | 2 | 1.7 s |

The goal of 2.5% is missed; a third of the baseline is about met. The report lists planned moves among the spurious takeovers.

| `region-loss` | Placement | Gap p99: audio, video | Affected, rejoined | First audio p99, 10 s after the loss |
|---|---|---|---|---|
| `sim --scale 0.3` | baseline | 3,927, 4,239 ms | 90, 40 | 8.3 s |
| | regions | 1,988, 2,207 ms | 95, 73 | 2.2 s |
| `load --scale 0.1 --duration 92s --workers 1` | regions | 1,093, 1,441 ms | 19, 13 | 1.7 s |

The rejoins in `load` were ICE restarts; none needed a new session. The audio goal of 1.5 s is missed in `sim`, which is not traced. Joins under way at the loss took up to 8 s.
The race alone cut the later joins from 9.0 to 1.8 s (`--scale 0.15`). The testbed overlaps that race with the access link's handshake, so it is up to two access round trips too kind.

With `isolate-peers` for 60 s, gaps stay under 0.4 s. Joins from the cut-off region wait 13 s, and joins to its rooms until the end.
One room of 50 was claimed across the partition after clients' rejoin requests, and its call stayed split.

`peak.yaml --scale 0.08 --duration 70s` prints the same bytes before and after each of the two placement commits.
`search --regions`: 200 seeds passed. With `--requests`, 8 of about 450 ended unconverged at 33 s. One was traced to a move in progress, and one to a room
without media that waited 48 s for an owner that had restarted. With 20 s more to settle, and the detector's changes, seeds 1200 to 1449 pass.

## What is not measured

Two `load` runs that included the region's return were invalid. All 19 servers and the generator's relays saturated the four cores for 5 s, and most clients restarted ICE.
The guess is that the relays complete every connection attempt that they held back. A run on more cores must show whether a real return is as costly.

## What the browser test found

| Finding | Outcome |
|---|---|
| A client that lost its gateway with its owner, within 3 s of a subscription, rejoined although it had media | It now probes its gateway at the takeover. |
| Chromium sometimes decodes a new owner's keyframe without a report from the encoded transform. A merged tile then froze for good. | The slot follows the listed SSRC. It had occurred in 3 of 12 runs, and in none of 9 afterwards. |
| On saturated cores, Chromium got Firefox's video 3.6 s after the loss in 4 of about 25 runs. In the traced one, Firefox had restarted ICE and the keyframe came 3.1 s after the takeover, which is the limiter's window. | Open. The test is therefore in `experiments/` and not in CI. |
