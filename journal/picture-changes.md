> The figures are those of commit a0b6490. [media-port.md](media-port.md) says what the product has of it.

# Picture changes, the speaker's picture, underruns and audio loss

## Problem

On the weak links of `peak.yaml`, a tile changed between paused, fallback and sharp 12 times a minute, against a goal of 6. The speaker was at the fallback for 16 to 20% of the time (goal 15),
quality at p5 was 40 to 44 (45), underruns reached 5.5 (5), and the worst 1% lost 1.3 to 1.5% of the audio (1). **The goals for changes, p5 quality and audio are still missed.**

Figures are for weak receivers in `sim`. *Mix* has rooms of 2, 3, 5, 8, 12 and 18 on the links of `peak.yaml`, 40% weak, for 100 s with one crash. Good receivers show no tiles, to save CPU.
At the start it had 11.7 changes, 0.95% stall and 53.6% quality. Most effects come from orthogonal designs of 16 runs on each of 4 to 7 seeds, with a noise of about 0.06 changes,
0.015 of stall and 0.08 of quality. Rows marked * compare six seeds, with twice that noise. Nearly all precede the parity of fallback streams.

## Causes

Pauses make 1.5 changes a tile-minute. The others are 4.9 falls from the sharp picture to the fallback, and as many returns.

| Falls a tile-minute | The stream stopped for 1 s or more | Under 1 s, with a keyframe | A late frame, and the stream went on |
|---|---|---|---|
| After a fall of the downlink | 1.87 | 0.43 | 0.50 |
| After a fall of the sender's uplink | under 0.03 | 0.10 | 0.12 |
| At a change of speaker | 0.04 | under 0.03 | 0.11 |
| On steady links | 0.27 | 0.26 | 1.05 |

Of these, 42% last under 0.3 s and 42% over 3 s. About half of the late frames waited for a repair on the downlink, a quarter for the uplink, and a quarter at the node. Keyframes are 5% of the base frames, and 40% of the late ones.

We also computed an allocator that knows each rate at once, needs no keyframe and loses no packet. With the same use of the link, it makes 4.4 to 5.4 changes, depending on its hysteresis.
If a fall by over 2.5 times also makes every sharp stream late, as it does within the round trip, it makes 5.6 to 5.9. So 6 leaves no room for a late repair, unless fewer tiles are sharp.

## What was kept

| Change | Gain | Price |
|---|---|---|
| Optional upper fallback frames are dropped while a sharp base frame has waited 30 ms | Speaker at the fallback -4.6, changes -0.5, p5 quality +1.0 | None; stall -0.01 |
| The reported estimate follows the rate bound at the first sign of a collapse, as the sending rate already did | Underruns -0.9 | None |
| A second voice does not take the budget of the speaker's sharp stream | Speaker at the fallback -1.7 | Paused share +0.3 |
| A sender on a long lossy uplink is asked in advance to repeat every second packet of speech | Audio loss -0.025 of 0.55; 2.0 to 0.7 on two long links | 45 kbps of a speaker's uplink, if that has 450 |
| The same for the base frames of 180p, and a copy of sharp base frames on a downlink with room | On two long links, changes from 86 to 20 and quality from 72 to 78; in Mix, changes -0.2* | Spare capacity only |
| A third copy of fallback base frames while feedback is late | Stall from 0.9 to 0.6 behind an uplink of 50 kbps, in the runs without lost audio | 13 kbps a tile |
| A tile keeps its budget for 1.5 s while its sender's section is taken over | Tiles that stay paused afterwards: 3.0 to 0.1 a run, on 24 seeds | None |

Four fifths of the underruns were windows with a collapse in them.

## What was not kept

| Attempt | Changes | Price or remark |
|---|---|---|
| **Fewer sharp tiles** | | |
| In grids of up to nine, each sharp tile reserves 150 kbps towards 360p before the next starts | -0.8 | The same quality, but the fallback share rises by 5 points, all of it in those grids |
| A sharp stream starts within 58% or 50%* of the budget, not 64% | -0.4; -1.3 | Quality -0.6; -2.0 |
| A new layer must fit 92% of the budget, not 103% | -0.2 | Quality -0.8 |
| **Wider hysteresis** | | |
| A sharp stream stays within 100% of the budget; also with base frames alone* | +0.9; +3.9 | Without upper frames, 37 ms of lateness shows the fallback, not 137 |
| **Time** | | |
| 30 ms more playout delay | -0.55 | Voices are delayed too |
| 70 ms more, only for tiles that no voice is synchronized with | -0.5 | Most sharp time is in the other tiles |
| The client holds a picture for 185 ms, not 170 | -0.3 | Little margin under a stall's 200 ms |
| The client returns only to a sharp frame that is under 70 ms late | -0.4 | Speaker at the fallback +2.1; stall of shown frames -0.15 |
| **Repair** | | |
| A copy of each sharp base frame that has no time for a repair, also on a limiting link | 0 to -0.4 | Quality -0.3 |
| A copy of each sharp retransmission; resending unreported sharp packets | +0.1; +0.2 | Quality -0.3; -0.4 |
| Resending unacknowledged base frames ahead of a keyframe | 0 | Quality -0.3 |
| Late base frames pass the pacer ("Try sending late sharp base frames ahead of the pacer") | 0 to -0.3 | Speaker at the fallback -1 to -1.7, for 3% more stall in large rooms |
| Upper fallback frames yield to every frame of the speaker ("Try yielding upper fallback frames to every frame of the speaker") | -0.6* | No better for the speaker than the kept rule, and [5% more stall](collapse-tail.md#results) |
| Dropping sharp upper frames, or their repairs, while a base frame waits | 0 | Quality -1.8; -0.2 |
| **Layers and keyframes** | | |
| A layer stays until it needs 8 to 10% more, not 18% | -0.2 | Three to four times the layer switches on two of three steady links |
| A sharp stream resumes from the cached chain* | 0 | 10% fewer keyframes, and no more quality |
| Keyframes every 2 s, or every 0.8 s, not 1.3 s | -0.3; +0.1 | Quality -1.5; +0.4 |

We expected a wider hysteresis to turn changes of picture into changes of frame rate. It does the opposite, and so does every added byte. One point of quality buys about 0.6 changes at best.

## Quality at p5

The lowest qualities are those of grids of seven to nine tiles, which ask for 360p and so always for more than the link has. Grids of four to nine are sent 62% sharp frames,
15% fallback frames, 11% fill and probes, 8% audio and 5% repair. The only large lever that we found is the margin of a volatile link. Using 88% of its capacity, not 83%, gives about 2 points
at p5 and takes 1.2 from the speaker's time at the fallback, for 2 to 3.5% more stall. We left it.

## Audio

For the worst receiver of each run, about half of the loss entered a collapsed downlink in time, before the node could know of the fall. That alone is 0.8 to 0.9%.
A sixth is random loss on the downlink, and up to a quarter reached the node late or was forwarded late. The uplink's own loss, failover and joins make the rest.
Over half of the lost frames do arrive, most of them under 50 ms late.

| Not kept | Audio loss, of about 0.55 | Remark |
|---|---|---|
| RED behind any queue | -0.02 | Stall +0.22 |
| Two RED copies from 500 kbps, if a repair has no time | -0.01 | Quality -0.4 |
| Fallback packets leave audio 80 ms of slack, not 40 | 0 | |
| The RED copy is of the third frame before, not the previous one | 0 | From 0.24 to 0.14 in a call without video, but it needs a longer jitter buffer, and was not tried in a browser |

## Results

`steadycall sim scenarios/peak.yaml --scale 0.4 --seed N`, on seeds that tuned nothing. Each cell has commit b12ecf3, and then a build with this entry's changes. That build also has
the parity, the stall budget and other work of the same time, which account for the lower stall. No run broke a promise.

| Seed | Picture changes | Speaker at the fallback | Underruns | Weak quality at p5 | Worst-1% audio loss | Worst-1% stall |
|---|---|---|---|---|---|---|
| 9301 | 10.8, 9.8 | 18.8, 12.0 | 5.0, 4.2 | 42.7, 39.7 | 1.30, 1.14 | 2.85, 1.58 |
| 9302 | 11.5, 10.5 | 17.8, 11.7 | 5.6, 4.8 | 43.2, 42.7 | 1.20, 0.91 | 2.09, 1.56 |

Quality at p5 fell, and the fallback share of good receivers rose from 0.5 to 0.9%. We did not find either cause. In rooms of four, that share rose as much without the uplink's new copies.

## Tests that passed by their seed

| Test | Failing seeds | Cause | Now |
|---|---|---|---|
| `TestTilesThatANodesRateLimitPausesCauseARejoin` | 10 of 60 | A tile that was sent a few frames and paused again raised the video watermark. Other tiles played, but their notice was late, since the limit delays signalling too. Three seeds had no long pause. | Those frames no longer count. The test judges every pause, not only those of the first second, and ends a pause when the tile plays. Counted from the last on-time frame, 1 of 150 seeds misses, by 21 ms; 4 did before. |
| `TestMediaSurvivesLossOnTwoLongLinks` | 14 of 16 | Half of the stall was the joins, which have since become faster. | The copies above took the stall after the joins from 0.35 to 0.08%. With 12 rooms, 24 of 24 seeds are under the same 1%; the test has 20. |
| `TestFallbackStreamsSurviveLossWhileFeedbackIsLate` | 12 of 40 | In the worst runs the client discards all media for seconds. Its ICE checks are probably lost on the full uplink, so that it selects a standby. | **Open:** 11 of 40 |
| `TestReceiversWithPausedTilesDoNotRejoinForFailureOfAnotherSection` | 6 of 30 | Displaced tiles, and tiles that the speaker paused just before the fault | The first is fixed. **Open:** 10 of 60, such as 2, 8, 17 and 18 |
