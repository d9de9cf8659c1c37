# Measuring smoothness in real browsers

## Problem

The simulator's figures come from our own clients. The check is a real receiver of four real senders on a stepping link with
5% loss, with the goals of under 2% frozen and 55% of the link as payload. docs/browsers.md has the setup.

## What to measure with

- **Freezes.** `totalFreezesDuration` counts an announced pause as a freeze and belongs to a slot, not a tile. The experiment records
  `requestVideoFrameCallback` for each tile instead, and applies the 200 ms rule and the owed tiles of the synthetic metric.
  The two differ: in one LiveKit run the browser's own counter gave 26 to 35 s of a 111 s session, where this metric gave 40%. The
  starting design's 19 to 25% for LiveKit is therefore not comparable with the figures here.
- **Payload.** `bytesReceived` includes retransmissions, which the server also uses as probes, so it would reward waste. An encoded
  transform sums the assembled frames. With LiveKit's client it first saw nothing, because that client creates its receivers before any `track` event.
- **Content.** The senders play a generated texture and a steady vowel, so that the encoders reach their configured rates.

## Results, in order

| Build | Frozen | Link use | Note |
|---|---|---|---|
| First run | 38% | 48% | Invalid: load average 150. The senders had fallen to 90p. Runs now report a sender that lacked CPU. |
| 0c4c3d1 | 2.4%, 4.1%, and 3.6% (invalid) | 55.6 to 56.7% | LiveKit, run at the same time: 41 to 48% and 20 to 22% |
| f4441d3 | 0.8%, 0.9%, 1.8% | 53.6%, 56.3%, 55.4% | Firefox receiver: 1.5% and 58.9% |

The timelines of 0c4c3d1 showed two causes of similar size. One is a gap of 250 to 600 ms on the surviving tiles at each drop of the rate.
The other was a message: the server announced a resumed tile 300 to 500 ms before the browser showed a frame,
since the keyframe still had to pass the playout delay. The server now announces it after that delay. The frozen share at the 2 Mbps step,
where tiles resume, went from 3.0% in the run that was examined to 0.0%. That gain is an accurate message and not a smoother picture: the time moved from frozen to
paused (8.6% to 13 to 15% at that step). The allocator changed between the two builds too, and the second set ran on a quieter machine.

One of three runs misses the 55%. The 2 Mbps step is the weakest, at 50%: it follows 300 kbps, and three tiles restart from the lowest layer.

## Does repair work in browsers?

Two receivers in each browser shared a sender for 40 s, at 200 ms RTT and 5% loss. One of each pair had playout delay and audio RED removed from its answer. Ranges are over two runs.

| | Video stall, without / with | Concealed audio, without / with |
|---|---|---|
| Chromium | 42 to 47% / 4.9 to 6.4% | 3.7 to 5.4% / 0.00% |
| Firefox (one run with) | 44 to 48% / 0.7% | 4.9 to 5.5% / 0.4% |

Firefox has no audio RED. Its audio still gains, as lip sync extends the audio buffer from 30 ms to the video's 300 ms. That is also the price: on a
lossy link, speech is delayed as much as the picture. ULPFEC is in [downlink-fec.md](downlink-fec.md).

## A real sender

Against a server with plain transport feedback, Chromium held about 3 Mbps on a 5 Mbps uplink with 5% loss. After one drop to 300 kbps its estimate stayed
between 150 and 330 kbps for the remaining 40 s, through steps of 2 and 5 Mbps. The first version of our steering had the opposite defect: 447 kbps on a
steady 5 Mbps link, which the simulator had not shown. [uplink-steering.md](uplink-steering.md) continues from there.

## Not solved

After a takeover, Firefox presents video 200 to 300 ms later than Chromium. In one trace it decoded the keyframe on time and then held
the next frames; the cause was not found. At 150 ms RTT and 5% loss, 4 of its 10 video gaps passed the goal of 1.2 s (at most 1.45 s).
