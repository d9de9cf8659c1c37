# Time at 90p, and the limits of the goals for the peak

## Problem

On `peak.yaml` a weak viewer saw 90p for 50% of the time (goal 30), the speaker for 12% (6), with 11 picture changes a tile-minute (6).
The worst 1% stalled for 1.8% (1.0), and for 2.5% by shown frames (1.5). **Every one of these goals is still missed.**

Figures are percentages for weak receivers in `sim`. *Mix* has the links of `peak.yaml`, 40% weak, in rooms of 2, 2, 2, 3, 3, 4, 5, 6, 8, 12 and 18, for 120 s
without faults. Good receivers showed no tiles, to save CPU.

## Causes

Counters in the node gave these shares on four seeds of Mix.

| Tile time | | Bytes sent | |
|---|---|---|---|
| Sharp at 30 fps | 42 | Sharp frames | 59 |
| Sharp at 15 fps or less | 5 | Fallback frames, mostly hidden | 14 |
| No budget, or within the 3 s after a stop | 38 | Fill and probes | 10 |
| The stall budget; a draining queue | 3; 3 | Audio | 8 |
| Waiting for a keyframe | 2 | Retransmissions and duplicates | 5 |
| Paused | 7 | Parity and padding | 4 |

So the budget decides, and not the keyframes. Nine tenths of the sharp time had 30 fps, because a stream stopped long before 15 fps no longer fitted.
Every second voice also took 98 kbps from that budget, and stopped a stream for 3 s.

With wider shares, 37% of the falls to the fallback lasted under 150 ms. Of the late base frames, 48% had waited for a repair on the downlink, 27% were in a collapse,
and 19% had reached the node late.

## What was kept

Each change alone, on 16 seeds of Mix that tuned nothing. The standard errors are 0.2, 0.1, 0.07, 0.02 and 0.1.

| Change | At 90p, from 47.8 | Speaker, 11.9 | Changes, 11.5 | Shown stall, 0.91 | Paused, 5.7 |
|---|---|---|---|---|---|
| A second voice stops no sharp stream | -2.3 | +0.2 | -0.43 | +0.01 | 0 |
| A stream stays within 92% of the budget, not 80%, and starts within 62%, not 64% | -1.7 | -1.1 | -0.23 | +0.04 | +0.2 |
| The speaker's starts within 80%, and its frames leave before the other sharp ones | -0.5 | -1.7 | +0.07 | +0.01 | +0.3 |
| The node hides a sharp frame that is late beside an on-time fallback frame | 0 | +0.5 | -0.02 | -0.08 | 0 |
| A listener's stream stops at a backlog of 350 ms, not 700 | 0 | -0.2 | -0.17 | -0.02 | 0 |
| All | -4.5 | -2.0 | +0.04 | -0.04 | +0.5 |

No row moved the mean stall by over 0.01. The fewer changes of the single rows do not add up. Lower shares gave back 1.4 points at 90p for at most 0.2 changes.
The price is frame rate: with similar shares, a quarter of the sharp time had 15 fps or less. All five are in the node, so every client gets them.

A first version hid every late frame. On a path of over 430 ms it would have hidden the sharp stream for good.

`steadycall sim scenarios/peak.yaml --duration 240s --seed N` at 2c7d6b05 and 64405a89. These seeds tuned nothing, and no run broke a promise.
The last row is a copy of the scenario with `codec: vp9-svc`, at the later commit. Its fallback stream is still VP8, and its rates are the synthetic encoder's 70%.

| Seed | Worst 1% | Shown | Audio loss | Quality | p5 | At 90p | Speaker | Changes | Paused | Underruns | Good links' quality |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 8801 | 1.82, 1.75 | 2.50, 2.12 | 1.49, 1.38 | 55.9, 56.3 | 38, 38 | 50.8, 46.7 | 11.6, 9.8 | 10.6, 10.8 | 7.4, 7.8 | 4.3, 4.2 | 93.2, 93.2 |
| 8802 | 1.74, 1.71 | 2.44, 2.28 | 1.68, 1.64 | 56.2, 56.5 | 38, 38 | 49.5, 45.2 | 12.1, 9.5 | 10.7, 10.9 | 6.8, 7.4 | 4.3, 4.3 | 94.8, 94.8 |
| 8803 | 1.87, 1.82 | 2.56, 2.29 | 1.69, 1.52 | 55.6, 55.8 | 40, 38 | 51.0, 47.1 | 12.4, 10.5 | 10.5, 10.5 | 7.4, 7.9 | 4.2, 3.9 | 94.3, 94.4 |
| 8801, VP9 | 1.65 | 1.99 | 1.14 | 61.1 | 43 | 40.9 | 7.6 | 11.0 | 6.9 | 4.5 | 93.8 |

VP9 gains more than everything above, and meets the goal for mean quality. It is not the default: its CPU cost in browsers, and its real saving, are not measured.

## What was not kept

These are from two randomized designs of 192 and 169 runs, with about 21 factors each, on Mix with a room of 20 for 160 s. The first row is from four seeds.

| Attempt | Gain | Price |
|---|---|---|
| The client keeps one sharp frame in reserve, and shows it after 170 ms without another | Changes from 11.9 to 9.2; to 7.8 with the speaker's tile too | Shown stall from 1.14 to 1.65 and 2.02. Two holds with one frame between them are a freeze of 340 ms to the eye. |
| A stream starts within 78%, not 64% | At 90p -2.4 | Changes +1.6 |
| It stays within 115%, not 95% | At 90p -2.3 | Changes +1.8, shown stall +0.10 |
| 1.2 or 1.5 s at the fallback after a stop, not 3 | At 90p -0.5 at most | |
| Tiles of lossless senders become sharp first | Changes -0.26 | It overrides the client's order. |
| A new layer must fit 110%, not 95% | Quality +1.1 | Changes +0.9 |
| Fallback streams may take 92% of the budget, not 82% | Paused -2.7 | Speaker at the fallback +3.4 |
| Duplicates of the speaker's 180p base frames | Speaker -0.4 | Paused +0.2 |
| Duplicates of 180p keyframes; of sharp frames with no time for a repair | None | Changes +0.3; +0.7 |
| Fill that repeats sharp packets first; playout delay in steps of 10 ms | Changes -0.1 at most | |
| The playout delay's extension only after a change, which saves 4 bytes a base frame | Within the noise | |
| A stall allowance of 0.7%, not 0.95% | Worst 1% -0.08 | Quality -1.0, at p5 -4.4 |

## Limits

**Time at 90p and changes.** A model drew the room sizes and rate steps of `peak.yaml`. It reserved 112 kbps for audio and control, 14 for each fallback stream's base frames,
11 for its upper frames unless the tile was sharp, and 81 for 180p at 15 fps. It lost no packet, and paused under 1% of the tile time.

| The allocator | At 90p | Changes |
|---|---|---|
| Knows each rate at once, and uses 95% of it | 32 | 4.6 |
| Uses 76%, which leaves the present margin and repair | 39 | 5.2 |
| The same, and starts streams 1 s after a rise | 44 | 5.2 |
| The same, with sharp streams at 7.5 fps | 36 | 4.9 |

So 30% is beyond VP8 at 15 fps, unless tiles are paused instead. The product shows no sharp picture for 54% of the time, pauses included, which is 9 points from the third row.
Six changes would allow almost no late sharp frame, and the product has five or six changes more than the model.

**Stall.** On seed 8801 four fifths of the worst 1% is in collapses of the downlink: 0.86 points of frames that were sent, and 0.54 of frames that were withheld. Failover adds 0.15.
[Earlier bounds](fallback-parity.md#upper-bounds) give ideal shared packets 13 to 19% of the stall, and feedback every 10 ms 7%. Together they would reach about 1.3%, so neither was built.
The only known way to 1.0% is a cap near 1 Mbps, which takes the quality of large grids [to 29%](stall-budget.md#problem). This is an estimate from other mixes, not a proof.

**Quality.** If all fill and probes were new frames, it would be about 63%. The goal needs over half of them.

A fallback stream at 180p was not built. Three quarters of the tile time is in rooms of 12 or more, whose 90p streams already fill a collapsed link.

## A test that passes by its seed

`TestSuddenOverloadOfEveryNodeCostsNoAudio` failed with an intermediate share, at 1.3% audio loss against a limit of 1%. On seeds 1 to 16 it exceeds the limit 4 times before these changes, and 3 times after.
The cause is open.
