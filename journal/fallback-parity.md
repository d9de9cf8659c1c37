> The figures are those of commit a0b6490. [media-port.md](media-port.md) says what the product has of it.

# Parity across the fallback streams

## Problem

After [about 25 attempts](collapse-tail.md) at scheduling and tuning, the worst 1% of `peak.yaml` still stalled for 2.4 to 2.8% of the time.
On seed 9102, 24 of the 25 worst receivers were in rooms of 18 or 30. Their stall was spread over many causes, so we first measured what each
structural change could gain at most.

Figures are percentages for weak receivers in `sim`, on the links of `peak.yaml`. Good receivers showed no tiles, to save CPU.
The code changed between tables, so compare only within one.

| Mix | Content | Noise of one effect |
|---|---|---|
| Tail | Rooms of 12 and 19, round trips of 110 to 160 ms, 120 s | 0.045 for 6 to 8 seeds |
| Big | A room of 22, round trips of 100 to 160 ms, 150 s | 0.025 for 16 seeds or a factorial design |
| Small | Rooms of 2, 4 and 8, half weak, 150 s | 0.018 for 32 seeds |

## Upper bounds

Each row changed the emulator or the encoder, at no cost in bytes or delay.

| Experiment on Tail | Stall, from 1.62 | Remark |
|---|---|---|
| Fallback frames 62 bytes smaller, as in shared packets | 1.41 | Paused share from 9.6 to 5.8 |
| The queue keeps 30 ms of room for audio and fallback base frames | 1.37 | Audio loss from 0.78 to 0.61 |
| Feedback every 10 ms | 1.51 | |
| **No random loss of fallback base frames** | **1.10** | Quality +1.3 |
| A cap of 1,000 kbps | 1.04 | Quality from 51 to 29; see [the stall budget](stall-budget.md) |

We had expected the headers to matter most, and had blamed random loss for only the 8% of stall on steady links. But a collapse keeps a queue for about
700 ms, in which no retransmission is on time. A tile sends five base frames meanwhile, so at 5% loss a quarter of the tiles lose one.

## Design

| Question | Options | Choice |
|---|---|---|
| The code | ULPFEC or FlexFEC; duplicates; our own across streams | Our own. Browsers protect one stream at a time, and with one packet a frame that is a duplicate. |
| Its shape | XOR; a block code; a sliding window over GF(256) | The window. Losses come in bursts of two, and a block would wait for its last frame. |
| Its carrier | A new m-line; a data channel; the beacon's SSRC | The beacon's. It needs no negotiation, and released clients already ignore a payload of even length. |
| Decoding in browsers | Replace the browser's decoder; add one beside it | Beside it. Retransmission, statistics, lip sync and the watchdog stay as they are. |
| How a script knows the references | A trailer in the frame; a label in the timestamp | The label, which moves a timestamp by at most 0.7 ms and costs no bytes |

The node still retransmits a restored frame, because the browser's decoder needs it. The checker judges a restored frame like any other decoded one.
In `fallback.test.js` the link delays every copy of one base frame in 16 by 1.6 s. Chromium and Firefox play on, and Chromium fails the test without the second decoder.

That test once failed on a busy machine. Logging showed that it passed by luck: about 4 in 10 delayed frames were not restored. A copy that arrived 1.6 s late was still stored when its ID
came round again, and so hid the next loss. Both decoders now ignore a frame that is over 1 s behind its stream, and 2 of about 55 were missed, on a link with 3% loss.

## Results

| Mix | Stall without, with | Audio loss | Quality |
|---|---|---|---|
| Big | 1.74, 1.55 | 0.81, 0.94 | 55.1, 54.1 |
| Big, with parity held behind 90 ms of queue, and later changes | 1.60, 1.45 | 0.74, 0.81 | 55.3, 54.6 |
| Small | 0.74, 0.62 | 0.54, 0.54 | 55.6, 55.2 |
| 11 tiles on a steady 500 kbps with 220 ms and 4% loss, six seeds, frames that entered the link in time | 3.1, 0.8 | | |

That is a third of the bound. Parity takes about 28 kbps of a collapsed link, so the queue drains later, and it cannot replace the many frames that a full queue drops.
In Big it also kept the speaker at the fallback for 4 to 7 more points of the time.

The first version gained almost nothing. Optional upper frames used up the limiter, so that base frames waited 150 ms at the node and parity never left.

## What did not help

| Attempt | Stall in Big | Remark |
|---|---|---|
| A window of 320 or 130 ms, not 200 | +0.05; +0.06 | |
| Twice the parity for each point of loss | +0.01 | Quality -0.3 |
| Parity as fill, in place of duplicates (Tail) | +0.04 | |
| Parity ahead of waiting base frames (Tail) | +0.09 | |
| Parity over retransmissions too | +0.01 | |
| Parity in place of the resends after an overflow | +0.14 | |
| A share of the video budget reserved for parity | +0.01 | Quality -0.4 |
| The last frame that can prevent a stall may pass the queue limit | 0 | |
| Sharp packets in bursts every 30 or 60 ms, so that a full queue drops mostly those | +0.15; +0.30 | Each burst is a queue that the collapse finds. |
| An estimate of 96% of the capacity under 540 kbps | +0.22 | See below. |
| Uplink feedback every 250 ms on a slow downlink | -0.04 | Within the noise, and untested in browsers |

Admitting more fallback tiles (0.94 of the budget, not 0.82) cost 0.35. The cause was not their bytes: a queue that took over 800 ms to drain was taken for a
competing flow's, which turned the queue model off for 4 s. With that verdict delayed, the same change cost 0.02.

We did not build shared packets. With parity, frames that were 55 bytes smaller took Big from 1.55 to 1.25. But a shared packet waits for its frames, fits a nearly full queue
less often, and loses more frames at once than the parity can restore. Our estimate of the net gain was about 5%.

## A smaller fallback stream

At 12 kbps, not 16, stall in Big fell by 0.17, and at 10 kbps by 0.30. We then encoded the browser benchmark's camera in Chromium, and compared each picture with the source at 180p.

| 90p at | Frames a second | Base frame | SSIM |
|---|---|---|---|
| 20 kbps | 15 | 201 B | 0.84 |
| 16 kbps | 15 | 167 B | 0.80 |
| 12 kbps | 15 | 113 B | 0.72 |
| 10 kbps | 14.1 | 110 B | 0.71 |

At 12 kbps the frames have stopped shrinking, so a livelier picture would lose frames that the simulator still counts. We kept 16 kbps.
Frames of 72p and 54p were no smaller, probably because the benchmark's barcode then straddles the blocks.

## A failing seed

With parity, one intermediate build failed seed 95 of `TestTilesThatANodesRateLimitPausesCauseARejoin`: a rejoin came 3.6 s after the pause. It passed again after unrelated changes, and
seeds 0 to 29 passed with and without parity. We did not find the cause.
