> Commit a0b6490 has the code of this entry. That code is not in the product.

# What browsers display: the fallback layer, lip sync and the first picture

## Problem

The simulator sees when frames arrive. It does not see a browser's delay, rewinds or lip sync. The earlier browser experiment counted
presented frames behind a weak downlink, but it could not tell an old frame from a new one, and had no weak sender.

## The benchmark

`test/browser/benchmark` writes the capture time into each picture as a barcode and into each voice as a rising tone. It reads both
from what the receiver displays and plays. Two participants have good links of `peak.yaml` and two have weak ones. They take turns of 6 s and
show each other at 360p. Signalling crosses the same links, but takes none of their rate and has no TCP or TLS handshake.

*Still* is time in gaps of over 200 ms between new pictures, paused or not. The camera is a generated head with sensor noise, not real footage, and its
keyframes are small. The sound is read through Web Audio, which adds a few tens of milliseconds.

All figures are from a 32-core machine that ran other work, at load averages of 30 to 70. No page in the first table's runs lost 1% of its time to late timers. The modes `join` and `grid` do not check that.

## Results

    node test/browser/benchmark/run.js --seeds 11,12,13        # Chromium, 90 s each

Each cell has good to weak, weak to good, and weak to weak.

| | Still | Rewinds a minute | Median delay, ms | Lip sync within 100 ms | Mean height |
|---|---|---|---|---|---|
| Commit 1cf43fd | 0.34 / 0.41 / 0.82% | 0 / 0 / 0 | 355 / 343 / 401 | 92 / 96 / 95% | 270 / 265 / 207 |
| Its worst seed | 0.68 / 0.96 / 1.21% | 0 / 0 / 0 | 362 / 355 / 416 | 90 / 96 / 93% | 263 / 250 / 198 |
| Commit 7f5a4ee | 3.86 / 1.29 / 9.51% | 0.2 / 2.9 / 1.6 | 418 / 238 / 487 | 65 / 88 / 49% | 276 / 280 / 228 |
| LiveKit 1.13.5, tuned | 18.7 / 13.5 / 23.4% | 0 / 0 / 0 | 388 / 405 / 468 | 76 / 55 / 52% | 252 / 298 / 180 |
| Firefox receivers, 17e27d0, two seeds of 72 s | 0.92 / 0.59 / 2.40% | 0 / 0 / 0 | 394 / 365 / 399 | 79 / 79 / 73% | 242 / 266 / 209 |
| VP9 cameras, 2e52c81, one seed of 60 s | 0.08 / 0 / 0.21% | 0 / 0 / 0 | 353 / 338 / 374 | 95 / 94 / 90% | 303 / 298 / 240 |

The fallback showed for 8, 1 and 16% of the time, with 8, 8 and 12 changes a minute. The delay from a weak sender to a good receiver rose by 105 ms.
In a speaker's first turn the voice is still up to 160 ms early at p95 (290 ms before). The versions ran one after another, not alternately.

LiveKit ran with the best of seven settings that an earlier comparison had tried: VP9, `use_send_side_bwe`, `sync_streams` and a playout delay of at least 300 ms
(`--livekit BINARY --livekit-client FILE --codec vp9`). Firefox's lip sync needs an audio device; we used PulseAudio's null sink.
With Firefox's own mock device the voice lagged by 300 ms even on clean links.

| `run.js join`: 16 tiles on good links, ms | First picture: median (range) | 720p: median (range) |
|---|---|---|
| Commit 1cf43fd | 508 (401 to 605) | 1,040 (725 to 1,137) |
| Commit 7f5a4ee | 695 (547 to 774) | 3,310 (857 to 3,412) |
| LiveKit, defaults | 544 (449 to 637) | 622 (449 to 1,911) |

The goals of 350 and 900 ms are missed. Five round trips and about 100 ms of negotiation precede the first packet.

| `run.js grid --seconds 30`: 16 tiles of 180p | Cores, direct | Cores, merged | Frames a second | Still |
|---|---|---|---|---|
| Chromium | 1.1 | 1.4 | 29 and 27 | 0.05 and 0% |
| Firefox | 1.8 | 2.5 | 19 and 12 | 7 and 12% |

These include software rendering and the benchmark's own reading of every frame. Firefox does not keep up with 16 tiles here, merged or not.

## The merge

A tile without a fallback slot plays its slot directly. With one, the SDK reads both slots' frames on the main thread and writes one track.
A frame stays for 170 ms before a fallback frame follows it: a sharp stream may run at 133 ms, and a stall begins at 200. We did not search that value.
A sharp frame that is too old slows the fallback down, or a sharp slot with a longer buffer would never be shown again.

Firefox rewound up to once a minute. We first blamed the metadata of `requestVideoFrameCallback`, and then a late SSRC; neither was it. The rewinds
followed changes of speaker by 1 to 3 s, and the frames before them had a good sender's delay. A tile had kept its old slot for 2 s, and Firefox reports a new CSRC late.
After tiles gave up a reassigned slot at once, none occurred in 19 tile-minutes. The barcode's checksum now covers the sender, so such a frame would be counted.

In those runs one Firefox tile between good links froze for 6.7 s after a change of slot. Our guess is that the keyframe, the only frame with a CSRC, was decoded
and not delivered. The node now repeats the CSRC for 600 ms. The cause is not confirmed.

| Chromium's fallback encoder | Base frame | Keyframe | SSIM of base frames at 90p |
|---|---|---|---|
| L1T1, 10 fps, 20 kbps | 246 B | 460 to 530 B | 0.939 |
| L1T1, 10 fps, 16 kbps | 197 B | 380 to 430 B | 0.923 |
| L1T2, 15 fps, 20 kbps (60% in the base layer) | 200 B | 420 to 505 B | 0.927 |
| L1T2, 15 fps, 16 kbps | 166 B | 390 to 460 B | 0.905 |

It kept its rate on uplinks of 300 and 120 kbps. The pacer gives it no strict priority: behind a backlog it waited half as long as the 180p layer.

## Lip sync

Chromium needs several seconds of speech to delay a voice to its picture. The SDK now sets each audio slot's `jitterBufferTarget` to the buffer of the speaker's
fallback slot. On one seed, with little else changed, good to weak went from 54 to 96% within 100 ms. Following the sharp slot would be a feedback loop, because the browser
delays that slot to match the audio. Replacing the browser's synchronization would lose its correction for output latency. Neither was built.
Twenty seconds after a lossy period and a camera's end, the audio buffer is now 60 ms; it stayed at 259 ms.

A mute of 900 ms raised the listeners' audio buffer to 840 ms, because Chromium's timestamps count captured samples. Restarting the encoding makes them skip the gap: 80 ms.
Sending silence would have needed a running `AudioContext`. Chromium retransmits audio without NACK in its answer, so the SDK no longer edits that.

## Negotiation and joins

The fallback slots took an offer from 24 to 42 m-lines, and the first picture to 1.0 to 1.2 s.

| Chromium, ms | First offer | Later offers |
|---|---|---|
| 42 m-lines | 204 to 301 | 152 to 211 |
| The same, with unused ones inactive | 250 to 299 | 164 to 241 |
| The same, with VP8 only | 280 to 289 | 169 to 279 |
| 16 m-lines | 66 to 131 | 40 to 63 |

Only the count matters. The SDK therefore removes the slots that the room cannot fill, and appends them later without signalling. That alone gave 530 to 670 ms.
Its first version added slots only after roster messages, and so missed a share that started while the store was down.
The synthetic client still waits as long as a browser would for every m-line.

Requesting the keyframes when the handshake begins gave 460 to 600 ms. It first made joins slower, by about 70 ms, because a new tile refused
any frame from before its creation. Each step of the estimate used to spend one of the sender's keyframe requests, so 720p took 3.3 s. A new tile now asks once, for its best layer.

## Screens of dense text

Chromium's 1080p frames of small text have 280 KB, or 750 KB from a source at 1 fps, and take over a second on a clean link. The node took that for a blocked layer
and requested keyframes. It took the encoder's following pause for a stopped layer. Receivers report picture loss after 3 s without a frame. The node now
allows for all three. Waiting for a large frame on lossy uplinks too raised the simulated stall of weak receivers from 3.7 to 4.2%, so it waits only on clean ones.

A source that sends nothing while idle answered no keyframe request, and never sent its upper layer. With a minimum frame rate of 0 on a clone of the track, Chromium repeats the last frame.
A new page of text still takes 1.4 to 2 s to appear. With `dense_text` on weak links, the simulator shows 20% stall.

## A speaker's first words

The voice was early only in the first 1.5 s of an audio slot's first use. A browser plays a stream's first packet at once, and stretches speech to reach its target.

| Seed 11, 48 s, first turns, p95 in ms | Good to weak | Weak to good | Weak to weak |
|---|---|---|---|
| Before | 187 | 192 | 164 |
| Twice the target during silence, since speech resumes at half of it. Not kept. | 153 | 195 | 118 |
| The node starts the slot with an empty frame, earlier by the picture's playout delay | 93 | 22 | -10 |

A takeover gets no such lead-in, because it would lengthen the audio gap. A lost one is not repaired.

## Attempts at a faster first picture

Variants alternated within a run, at 40 ms RTT and a load average of about 60, with 5 or 6 joins each. None was kept.

| Medians, ms | Answer | Connected | First picture |
|---|---|---|---|
| Unchanged | 302 | 437 | 667 |
| A throwaway peer connection while signalling connects | 293 | 420 | 674 |
| A first offer with only the slots in use, and the rest right after | 232 | 398 | 646 |
| Unchanged, in a second run | | 400 | 602 |
| The standby's offer applied 200 ms later | | 400 | 666 |

About 200 ms pass between the handshake and the picture, of which the round trip explains 40. We did not find the rest.

## Firefox's cost of merging

With 16 merged tiles, copying and drawing took 80% of the page's main thread. The benchmark's own reading copies each frame too: directly played tiles painted 30 frames a second while it counted 14.

| One 180p frame, ms | Accelerated canvas | Software canvas |
|---|---|---|
| Through a `VideoFrame` | 4.6 to 5.3 | 4.2 to 4.4 |
| Drawn from the element | 2.8 | **2.1 to 2.2** |

Only a fallback frame that waits in the queue is still copied.

## Results after these changes

The machine was busy. Each cell has good to weak, weak to good, and weak to weak. None of these runs had a rewind or a wrong frame.

| | Still | Median delay, ms | First turns' lip sync, p95 in ms |
|---|---|---|---|
| Chromium, seed 11, 93e4017 | 0.57 / 0.24 / 0.39% | 361 / 360 / 396 | 81 / 15 / 137 |
| Chromium, seed 12, a little earlier | 0.39 / 0.40 / 0.59% | 377 / 376 / 412 | 28 / 28 / 51 |
| Firefox, seeds 11 and 12, 93e4017 | 0.23 / 0.63 / 1.44% | 400 / 388 / 387 | 73 / 187 / 55 |

Two more Chromium runs were invalid for lack of CPU, with 1 to 2% and 30 to 34% still time. The worse had one rewind between good links.
A joiner's first picture took 719 ms, and 720p 1,228 ms. The benchmark still counted only 10 to 11 frames a second for 16 tiles in Firefox.

[first-picture.md](first-picture.md) continues the work on joins.

## Firefox's 16 tiles

We found no sign of a regression: with the slot gate, directly played tiles paint 30 frames a second. Each copy of a frame blocks the page, apparently on the decoder's process, and for longer on a busy machine.
The benchmark's own reading does the same, and the tiles then got fallback slots. `--observed-tiles` now limits that reading. The runs below read three tiles, at load averages of 40 to 160.

| 16 tiles of 180p | Painted frames a second | Cores |
|---|---|---|
| Firefox, direct (no tile read) | 30 | 1.7 |
| Firefox, merged at 2% loss | 5 to 24, by the machine's load | 1.4 to 2.5 |
| Chromium, merged at 2% loss | 21 and 26 | 1.5 |

| Commit, since removed | Result |
|---|---|
| "Copy no fallback frame in Firefox while sharp frames arrive" | No gain. |
| "Merge a Firefox tile only after a gap when copies would saturate the page" | 27 to 30 frames a second in four runs, and no gain on a starved machine. There it rewound up to 2.5 times a tile-minute; continuous merging rewound once in all its runs. |

The rewinds went from a sharp frame to a fallback frame up to 167 ms older. Waiting for the sharp slot's last picture did not stop them (up to 4.8 a minute). We suspect that an element advances between its callback and the copy,
but delaying each copy by 14 ms did not reproduce that with four tiles.

## Lip sync after a change of slot

With more than three videos, speakers move between slots. In both browsers, a slot's buffer was then up to 190 ms from its target for 5 to 10 s. A browser fits a slot's timestamps to their arrival times,
and a tile's timeline keeps the lateness of its sender's first frame. Two remedies were built and removed. Each run had four senders and a weak receiver in each browser, for 48 s.

| Commit | Lip sync within 100 ms | Other effects |
|---|---|---|
| Unchanged, three seeds | 89% (72 to 100) | |
| "Align all tiles' timestamps by their arrival at the node", three seeds | 91% (79 to 100) | Tiles differed by 33 ms at the node, not 65. The simulator's lip sync p99 rose from 15 to 40 ms. One rewind in Firefox. |
| "Move no speaker between slots on an unsteady downlink", four seeds | 88% (62 to 100) | The voice was at most 41 ms early at p95, but late more often. No fewer keyframes. |

The machine's load made the runs differ more than the variants did. Both deserve another trial on an idle machine.

## Results at 47cfbec

`run.js --seeds 11,12 --seconds 60`. Each cell has good to weak, weak to good, and weak to weak. There was no rewind and no wrong frame. Firefox's runs shared the machine with other benchmarks, and lacked CPU for up to 1.3 s.

| | Still | Median delay, ms | First turns' lip sync, p95 in ms | Lip sync within 100 ms |
|---|---|---|---|---|
| Chromium | 0.48 / 0.23 / 1.06% | 357 / 354 / 404 | 24 / -4 / -2 | 93 / 100 / 82% |
| Firefox, invalid | 0.80 / 1.43 / 2.10% | 417 / 425 / 407 | 81 / 181 / 92 | 80 / 35 / 70% |
| Chromium, 98c5e2c, seed 13 | 0.25 / 0 / 0.40% | 356 / 317 / 391 | 106 / -10 / 36 | 98 / 100 / 100% |
| Firefox, 98c5e2c, seed 13, valid | 0.49 / 0 / 2.15% | 367 / 368 / 371 | 211 / 103 / 47 | 72 / 91 / 64% |

Chromium's test of parity packets failed once in about 46 runs, on one rewind. Neither 42 repetitions nor 61 further joins reproduced it, and its cause is not known.
