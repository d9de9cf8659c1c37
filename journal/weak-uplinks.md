# Weak uplinks, and which stall is physical

## Problem

The worst 1% of `peak.yaml` stalls for about 2%, against a goal of 1.5%. A quarter of the mean stall of a mix with presenters comes from collapsing uplinks. Three tests showed uplinks that stall for 30 to 60% of the time, and a swinging downlink is sent under 90% of its estimate in 6% of its windows.

Figures are percentages from `sim`, unless they name another method. The mixes have fast downlinks, and uplinks with the peak's weak profile unless stated.

| Mix | Content |
|---|---|
| Presenters | 4 rooms of two cameras and a screen for 90 s, with queues of 300 to 800 ms |
| Start | The same in 12 rooms for 8 s, on 300 kbps to 1 Mbps |
| Step | The same for 16 s, with one fall from 3 Mbps to 350 kbps and a queue of 600 ms |
| SVC | 3 rooms of two VP9 SVC cameras for 90 s |
| Lossy | Two clients without a fallback stream for 120 s, each with 100 ms, 15% loss and an uplink of 4 Mbps |

## The peak's stall by cause

`sim scenarios/peak.yaml --duration 180s --seed 101` at f1522e6c had a quality of 55.6 on weak links and 93.5 on good ones, and a delay of 280 and 135 ms at p95.

| Cause | Worst 1% | Mean |
|---|---|---|
| A collapse of the downlink: sent, and withheld | 1.20, 0.55 | 0.145, 0.051 |
| Failover | 0.17 | 0.019 |
| A tile's start | 0.09 | 0.046 |
| The uplink: collapse and loss | 0.03 | 0.020 |
| Other | 0.06 | 0.013 |

So perfect uplinks would take the headline from 2.10 to 2.07, and collapses alone exceed the goal. [The node learns of one](takeover-resumption.md#limits) only after the queue is full. The estimator's one error that we found is its overshoot, whose removal is in the last table. What remains is to send less before a collapse, which costs quality. **The goal is missed, and no change here moves the headline.**

## What was kept

Each row has one change, before and after, on seeds from 201 or 301 that tuned nothing. No run broke a promise.

| Change | Mix, seeds | Stall | Worst seed | Quality | Delay p95, ms | A browser gets it |
|---|---|---|---|---|---|---|
| [A keyframe replaces the repair of an overflow](bugs/uplink-overflow-repair.md) | SVC, 24 | 0.38, 0.23 | 0.75, 0.88 | 47.8, 47.9 | 302, 299 | With VP9 SVC |
| The same | SVC without fallback, 24 | 1.89, 1.58 | 3.7, 2.6 | 49.1, 49.2 | 304, 300 | |
| No requests for packets before an arriving keyframe, behind a queue | Start, 32 | 5.7, 4.9 | 9.4, 8.7 | 55.9, 56.4 | 402, 375 | Yes |
| The same | Step, 10 | 5.2, 5.0 | 6.6, 5.9 | 54.3, 54.6 | 440, 433 | |
| The same | Presenters, 32 | 1.16, 1.26, each ±0.08 | 2.0, 3.0 | 55.1, 55.2 | 364, 366 | |
| The same | The whole mix with presenters, 3 | 0.91, 0.92; worst 1% 5.7, 5.7 | 1.0, 1.0 | 46.3, 46.6 on weak links | 298, 298 | |
| [A tile leaves a layer that is often late](bugs/lossy-path-keeps-top-layer.md) | Lossy, 8 | 20.8, 5.1 | 23.0, 7.2 | 47.1, **29.7** | 477, 381 | Yes |
| The same | 160 ms and 4% loss, 8 | 5.9, 5.5 | 6.9, 6.9 | 57.2, 54.9 | 395, 391 | |
| [A constant policer is recognized](bugs/uplink-policer-backoff.md) | A presenter behind 500 kbps, 12 | 5.6, 4.3 | 15.7, 9.7 | 56.6, 59.6 | 836, 575 | Yes |
| The same | A policer that changes every 5 to 20 s, 12 | 4.1, 4.1 | 6.1, 6.0 | 76.1, **72.8** | 228, 226 | |

The last column follows from the change being in the node. Only the presenter was run in a browser. [FEC against omitted loss](bugs/go-camera-without-fec.md) is for the Go SDK alone, and [postponed upgrades](bugs/upgrade-stalls-tile.md) are for every receiver without a fallback stream.

## On real processes

`load` ran three kinds of room of two together for 40 s, on three busy cores and seeds 401 to 403. It alternated between f1522e6c and a build that also has other work of the same time. No run broke a promise.

| Rooms | Stall before | Stall after | Mean quality | Mean delay p95, ms |
|---|---|---|---|---|
| Lossy | 22.9, 21.9, 24.4 | 7.3, 7.5, 11.3 | 42.3, 27.5 | 483, 400 |
| VP9 SVC, with three falls from 4 Mbps to 350 kbps | 2.31, 1.87, 1.93 | 0.11, 0, 0 | 47.7, 46.2 | 330, 293 |
| No fallback stream, on a downlink of 1,600 kbps | 0.66, 0.57, 0.91 | 0.07, 0.28, 0.32 | 60.4, 57.7 | 298, 290 |

## Chromium's screen does not follow its cap

The synthetic encoder scales every frame with its cap, keyframes too. Chromium's first keyframe of a 540p screen is at the highest quantizer whatever the cap:

| Content | At 200 kbps | At 50 kbps |
|---|---|---|
| A slide | 12.5 KB | 12.6 KB |
| Dense text | 42.0 KB | 43.1 KB |
| Shapes | 9.5 KB | 9.7 KB |

It then skips frames until the cap has paid for that. So a lower cap drains the link no sooner, and freezes the screen for longer. That ruled out the two largest gains in `sim`, which head the next table. It also means that **`sim` understates a browser presenter's stall**, and probably overstates what `ScreenKeyframeShare` gains.

`test/browser/experiments/presenter.js` scrolls text on an uplink that alternates between 3 Mbps and 350 kbps. Three alternating runs on three busy cores gave these frozen shares:

| | Before | With the quarter below, and the first two kept changes |
|---|---|---|
| Screen, gaps over 1 s | 70, 60, 56 | 67, 66, 67 |
| Camera, gaps over 200 ms | 18.5, 7.8, 13.8 | 11.3, 9.1, 11.5 |

Each such frame of the lower layer takes 10 to 20 KB, so the slow link carries about one a second at best. A fallback for screens would need a lower resolution, at which text is unreadable.

## What was not kept

| Attempt | Result |
|---|---|
| A presenter's lowest layers fall to a quarter, not half, while its uplink drains ("Cut the lowest layers to a quarter while an overloaded uplink drains") | Step 6.5, 4.7; Presenters 1.21, 0.99. Not in Chromium. For the camera alone, Step 5.0, 4.8 |
| A new share's first pictures are capped at 50 kbps | Start 6.6, 4.1. Not in Chromium |
| A presenter's camera stops while its uplink drains | Step 4.4, 4.1, with a quarter more time at 90p |
| REMB falls to 60 or 70% of the estimate behind a deep queue | Stall unchanged; audio loss 1.2, 1.0 |
| Layers stop at the first rate bound, and the estimate is updated at each packet | Step 4.4, 4.6; quality -1.2 |
| Feedback hides the probes that lower a steered presenter's own estimate | Presenters 1.19, 1.33; quality +1.7 |
| A screen's overflow is replaced by a keyframe too | Start 6.6, 5.3, but only because the synthetic keyframe is small |
| Rates of bursts and trains are bounded by their noise ("Bound the rates of bursts and trains by their noise") | On the peak's weak links, 0.86, 0.84; quality -1.8 |
| A policed estimate doubles only every 3 s ("Raise the estimate of a policed uplink gradually") | Keyframes 37, 14 a minute. The mild overload is noticed later: stall 1.6, 2.9 behind 2 Mbps |
| Duplicates on an ample downlink are planned by the risk of the frame, not the packet | Lossy 20, 16; no gain at 4% loss |
| The budget reserves a quarter for FEC while a tile has no fallback stream | Lossy 20, 2.3 at a quality of 39. On 2.5 Mbps the top layer flapped: 0.3, 1.4 |
| A layer may stall once in 12 s, not 4 s | 160 ms and 4% loss: 6.0, 2.6; quality 58, 34 |

## Limits

**A collapse of a presenter's uplink.** The sender is told after a round trip and about 110 ms. At 2 Mbps it has by then sent over a second's worth of a 380 kbps link, so any queue of the mix is full. With a queue of 600 ms, its camera is late for 0.75 to 1.25 s even if only the voice and the fallback stream follow.

**A Go layer of 4 Mbps** now stalls for 550 ms at each collapse to 300 kbps: the queue of 300 ms, and the round trip of the keyframe request. Its test allows 300 ms for six collapses, which the first one alone exceeds.

**Loss of 45%.** The test's 20 s are mostly the join. Over 60 s the stall was 11, of which 6.5 was the wait for first pictures. No cut of the estimate stopped a picture in the trace that we read.

**A sender whose downlink alone is out** gets no feedback, and libwebrtc's controller then backs off to its floor. The node cannot reach it to prevent that.

**Under 90% of the estimate.** On the test's link, 24 seeds had 255 such windows, 5.8% of the limited ones:

| Share | Window |
|---|---|
| 66% | It has a queue of 150 ms or more after a collapse. Those bytes were sent earlier, and the link needs the window's time for them. |
| 33% | The estimate exceeded the demand by 15% in a part of it. |
| 1% | Other |

Only padding, or a reported estimate that follows the sent rate, would meet that bound. Neither shows the user anything more, so neither was built.

**Beside a TCP upload.** In a trace of one failing room, the viewer's stalls were all in the first 2 s of the flow. Its queue of 300 ms and the path put the delay at 395 ms for p95, against a deadline of 400 ms, so the node withholds frames that any loss delays. The senders were already at their lowest layers. Nothing was changed.
