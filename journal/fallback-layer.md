> The figures are those of commit a0b6490. [media-port.md](media-port.md) says what the product has of it.

# The fallback layer in the node and the Go SDK

## Problem

At 7f5a4ee three quarters of the stall followed a fall of a link's rate. The smallest stream was too large, and a change
of layer needed a keyframe when the queue was full. A prototype had shown that a 90p stream on a second slot helps.
The browser's half and the sending by deadline have their own entries.

Unless a row says otherwise, figures are means of seeds 100 to 107 of `peak.yaml` at scale 0.15 for 120 s. Each seed's worst 1%
is then one or two people, so it reads higher than in the full scenario. Noise is about 0.05 for the weak mean and 0.3 for
the worst 1%. From the second table on, most good receivers showed no tiles, to save CPU.

## Structure

We first split the forwarder into `ingest`, `egress` and `forwarder` (9b31218). Two simulations gave identical reports before and after.

| Question | Options | Choice |
|---|---|---|
| How the node holds the stream | A fourth layer of the camera's track; a track of its own | A track. It has its own codec, keyframes and cache, and the partitions' demand needed no change. |
| When a tile has it | Always; only on an unsteady path | Only then: loss, a recent queue, a limiting estimate or CPU shedding. A sender turns it off 5 s after its last tile, so a clean room pays nothing. |
| Also for every tile without a picture | Tried | Removed. In a clean room a 180p keyframe comes as soon, and both requests together broke the all-hands' keyframe limit (60 a minute against 48). |
| Snapshots | Keep beside it | Deleted. A released client, which has no fallback, now gets no picture while the node's egress limit pauses its tile. |

## The stream's shape

| Before sending by deadline | Weak stall | Quality | Paused |
|---|---|---|---|
| 10 fps, one temporal layer, 20 kbps | 2.59 | 54.8 | 10.6 |
| The same at 16 kbps | 2.47 | 55.4 | 8.2 |
| 15 fps, one layer, 16 kbps | 2.40 | 54.4 | 10.0 |
| 15 fps, two layers, only the base under a sharp stream | 2.54 | 57.0 | 5.1 |

| With sending by deadline | Weak stall | Worst 1% | Quality | Paused | Picture changes |
|---|---|---|---|---|---|
| 10 fps, one layer | 1.47 | 5.23 | 54.8 | 10.0 | 16.3 |
| 15 fps, two layers, only the base under a sharp stream | 1.37 | 4.55 | 57.0 | 4.8 | 15.5 |
| **15 fps, both layers** | 1.19 | 3.95 | 54.6 | 4.8 | 17.2 |

The base layer needs 17 kbps on the wire instead of 26, which is what halves the pauses. The first table's stall counted
only shown frames, by our own mistake; the fixed definition counts decodable ones, and the report now has both.

## Repair and keyframes

On a scenario with a crash every 7 s, each change alone:

| Change | Effect |
|---|---|
| Request an overdue fallback packet before the next one shows the gap | Stall from uplink loss 0.066 to 0.028% |
| Repeat NACKs at each packet of a steered sender, not at each tick | 0.038 to 0.028% |
| Fallback keyframes bypass the sender's limit of three, except around a takeover | 0.040 to 0.028% |
| Sharp streams take the takeover's first keyframe | Speaker at the fallback 21 to 17% |
| Search backwards for a lost one-packet keyframe | No gain, and it found stale keyframes that rewound tiles. Removed. |

## Picture changes: the goal of 6 is missed

Of all episodes at the fallback, 60% last under 0.5 s: the sharp stream was late, and went on. Each replaces a freeze of over 170 ms.

| Attempt | Changes a tile-minute | Price |
|---|---|---|
| A sharp stream starts only within 70% of the budget, not 90% | -2.1 | None. Kept. |
| A tile rests 5 s at the fallback, and resumes only at full frame rate | -2.4 | 1.2 points of quality. We kept a rest of 3 s. |
| A tile keeps playing the slot that it leaves, as in the browser | not measured alone | None. Kept. |
| 40 ms more playout delay | -1.4 | 35 ms of delay |
| Hold a picture for 195 ms, not 170 | -1.6 | No margin under the 200 ms of a stall |
| Keyframes every 2.6 s, not 1.3 | -1.8 | 2.3 points of quality |
| Keyframes of single layers (85314fd) | -0.6, and no change of stall | Sender CPU in Chromium |
| Start an uplink's layer later | -0.5 | 5 points of the good links' p5 quality |
| Less priority of the fallback over sharp frames | 0 | |

## No rewind

The checker's new rule, that a tile never goes back in capture time, found six causes. We had foreseen the first three.

| Cause | Fix |
|---|---|
| A replayed chain | Its frames get odd timestamps, which the SDKs decode and do not show. |
| A large keyframe completes after later frames of the present layer | Those frames wait for it. If some have left, the keyframe is refused. |
| Two streams have no common clock before their sender reports | A stream is offered only once aligned. Standbys get the reports' anchors. |
| A keyframe that was in the sender's pacer at a takeover | The new owner refuses one that precedes the takeover, or another stream's first packet. |
| A new session or tile was replayed what the previous one had shown | Nothing captured before a tile's creation is shown. |
| A timer guessed when the client had heard of its fallback slot, and so would hide frames | Wrong for an offline client. Only fallback streams now carry hidden frames. |

The price: a browser that discards a takeover's sharp keyframe costs its sender a second one, since the cache may no longer repeat it.
The takeover rule is inference from capture times, not proof.

The fault search then found no more rewinds, but its rooms are small and short. Running 14 scenarios with full media on eight seeds each found two more causes.

| Cause | Seen in | Fix |
|---|---|---|
| A tile moved to a slot with a shorter playout delay, and the Go SDK went on playing the previous slot | Speaker views in 4 of 8 runs of `held-out.yaml`; `peak.yaml` seed 7008 | The first picture of the next slot ends the previous one. |
| A first sender report had queued, so a keyframe stamped after it looked newer than frames already sent | `distant-zones.yaml` seed 7206 | The fastest arrival before the report still bounds the clock offset. |

Both named runs pass on their own commits with the fix added. For seed 7008 we first blamed a cached keyframe whose clock offset had since fallen. Tracing disproved that,
although it showed that such keyframes occur, so that check stays. Its commit message states the wrong guess.

## Active speakers

Three noisy microphones filled the list, which was in order of arrival. Ranking by loudness alone would have kept noise that is
louder than the talker. A source whose level varies by under 12 dB now ranks below every voice, and is never dominant. Audio slots still go by loudness.
