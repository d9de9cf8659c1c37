# Stall in rooms with a screen

## Problem

The worst 1% stalled for 5.2 to 6.5% in a scenario with the peak's links, 30 rooms of 4 to 40, three cameras and a screen each, stays of 30 to 120 s, a pause and a drain. The goal is 3%. **It is still missed.**
Figures are percentages from `sim`. Seeds 1 to 6 tuned the rules, and those from 101 nothing.

## The limit

For each step of a link we took the bitrate that it really carried before, and a sender that learns the new rate a round trip and 25 ms later. That sender then sends only 70 kbps of audio until a frame can be on time,
needs no keyframe, and meets no random loss. A new member's video starts 2.5 round trips after its join's acknowledgement. Faults cost nothing. It is a lower bound for these bitrates, which no policy need attain.

| Seeds 101 to 106 | Worst 1%: before, after, limit | Mean: before, after, limit |
|---|---|---|
| Downlink, cameras | 2.37, 2.10, and 1.5 for both rows | 0.281, 0.279, and 0.069 for both rows |
| Downlink, screens | 0.98, 0.50 | 0.071, 0.054 |
| A tile's start | 1.14, 1.25, 0.1 | 0.300, 0.312, 0.103 |
| Uplink | 0.61, 1.28, 0.04 | 0.192, 0.211, 0.021 |
| Failover | 0.07, 0.24, 0 | 0.060, 0.061, 0 |
| **All** | **5.17, 5.37, 1.7** | **0.903, 0.917, 0.19** |
| Each seed, before | 4.49, 5.37, 6.04, 5.18, 5.50, 4.44 | |
| Each seed, after | 5.71, 5.29, 5.40, 5.51, 5.18, 5.12 | |
| Quality: good, weak links | | 86.0, 45.7 before; 86.0, 45.5 after |
| Paused share of weak links | | 2.0, 1.7 |

The worst 1% is five members a run, and varies by about 0.5 between seeds. So the total has not changed measurably: members with other causes took the places of those whose screens stalled. No run broke a promise.

With the work on weak uplinks too, the same seeds gave 5.08 (4.35 to 5.91), a mean of 0.877, and qualities of 85.8 and 45.7. In `load`, three of these rooms gave 3.8 with no broken promise; that is one run, with nothing to compare.

The final code, with the narrower rule below, gave 5.24 (4.73 to 5.78), a mean of 0.901, 0.056 for screens' downlinks, and qualities of 86.1 and 45.9.
Two of its seeds had a failover's video gap of 2.9 and 3.8 s, against at most 2.0 before. Both were on links of about 350 kbps, broke no promise, and were not traced further.

## A tile's start is its sender's connection

We expected a cache to shorten the start. But four fifths of it (0.246 of 0.31) precede the first frame that could arrive over the two media connections: the roster lists a member at its join's commit,
and a weak one connects 0.44 s later. A tenth is a new presenter whose first keyframes overflow an uplink under 600 kbps. At most a tenth is on the receiver's side. No cache holds a frame that does not exist yet.
Reporting such a tile as paused would change only the metric.

## Screens

A screen's frames have 1 s, and a longer gap counts whole. We first guessed that the limit of keyframe requests caused the gaps, and it explained a sixth of their time.
The largest part was a change of scene or a keyframe of 25 to 50 KB on the lowest layer, behind which a link of 300 to 700 kbps spent up to 2.7 s. The node knows that when the frame arrives.

Each rule alone, in 30 rooms of 4 with weak downlinks, fast uplinks and no fault, on seeds 101 to 103. Stall is a share of all tile time.

| Rule | Screens' stall | Cameras' stall | Quality | Paused |
|---|---|---|---|---|
| None | 0.271 | 1.145 | 44.5 | 2.4 |
| **Such a backlog requests a small keyframe at once**, unless the screen has become idle | 0.178 | 1.165 | 44.3 | 2.0 |
| **The lowest layer precedes the cameras that have a fallback stream** | 0.241 | 1.160 | 44.7 | 2.3 |
| **A layer that is being left continues while its frames are on time** | 0.245 | 1.145 | 44.7 | 2.4 |
| A stopped screen replays a chain of up to 600 ms | 0.292 | 1.152 | 44.4 | 2.5 |
| A paused screen resumes with an urgent request | 0.286 | 1.163 | 44.5 | 2.4 |
| **The three that were kept** | 0.130 | 1.107 | 44.3 | 2.1 |

The second and third gains are near the noise when alone. The other two rules are in the commit "Schedule a screen's frames by their own deadline", and the next removes them.
With all five, one room of 200 with 8 cameras and a screen went from 0.070 to 0.057 for screens, from 2.54 to 2.60 for the worst 1%, and from 48.4 to 48.3 for weak quality, on 8 seeds.
The rules apply only to screens, of which `peak.yaml` has none. Keyframes rose from 32.6 to 32.9 a sender-minute, and the delay's p95 did not change.

**The first rule was then narrowed for browsers.** [Chromium's keyframes do not shrink with their limit](weak-uplinks.md), unlike the synthetic ones. So the rule now applies only if the latest keyframe was under half of the backlog.
That gives back some of the gain in `sim`: on a later commit, screens stalled for 0.141 with the three rules above and 0.173 with the narrower one, and the paused share was 1.9 and 2.4. The other figures here precede that change.
No rule's gain was measured in a browser, and the first one's is probably small there.

On the tuning seeds these did not pay:

| Attempt | Result |
|---|---|
| A presenter's camera upgrades leave two requests in reserve | Screens 0.261 to 0.231, for 2 points more at the fallback |
| So do its screen's | 0.225, for 1.4 points of quality |
| An unknown queue is assumed to hold 600 ms, not 300; fallback packets wait for 150 ms of queue | Within the noise |
| Hiding the older frames of a replayed chain by VP8's `show_frame` bit (on paper) | We expect libwebrtc to take a frame without output for an error, and did not test it |

## What stands in the way

A collapse stalls the cameras in proportion to what the link carried before it, and [their scheduling has little left](collapse-tail.md). A screen's layers are 200 and 1,200 kbps,
so between about 600 and 1,900 kbps the node fills the link with duplicates, to stay within 10% of its estimate. They are a quarter of the bytes before a deep collapse, with the retransmissions.

| Seeds 101 to 106 | Worst 1% | Downlink, cameras: mean | Weak quality | Audio loss | Underruns |
|---|---|---|---|---|---|
| With the fill | 5.37 | 0.279 | 45.5 | 0.46 | 14 |
| Without it | 4.93 | 0.216 | 46.3 | 0.40 | 75 |

Viewers would gain from its removal in these rooms, but the brief's "within 10 percent" would then hold on one side only. The fill stays.

## The keyframe limit across a takeover

It stays open. A new owner needs a keyframe at once, so the limit holds only if every owner keeps to two requests in 3 s. On five seeds that gave a weak quality of 43.9 and a fallback share of 23.6,
against about 46 and 21 on other seeds without it. The alternative delays a takeover's video by up to 2.4 s.
