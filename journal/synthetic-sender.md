# A synthetic client that is no kinder than Chromium

## Problem

Every smoothness figure depends on how the synthetic sender reacts to a collapsing uplink, and on what the synthetic
receiver accepts. A model that drops its backlog or probes eagerly would make the node look better than it is.

## What reading libwebrtc M150 changed

The first plan came from summaries of GCC. The source contradicted it in these points, and the model follows the source.

| Assumed | Found |
|---|---|
| A full congestion window stops the pacer | It only makes the encoder drop pictures, at most every second one |
| The pacer sends at 2.5 times the estimate | At 1.1 times, in 40 ms bursts, once feedback has arrived |
| An application-limited sender probes every 5 s | Only with a screen share. A camera grows by 8% a second, and pads up to the start rate of its top layer |
| A takeover restarts the estimate | Only a change of network ID does, not one of remote address |
| A receiver repeats a NACK until it is answered | It forgets every packet before the newest decodable frame |
| FEC protects all frames | Only base-layer frames, by the highest loss reported in 10 s |

## Comparison with Chromium 156

Both senders ran against a node on an uplink that steps 5 Mbps, 300 kbps, 2 Mbps and 600 kbps every 6 s, with 5% loss, 100 ms
RTT and a 200 ms queue (`node test/browser/experiments/uplink.js`, and `steadycall sim --timeline` on the same link). This
was one run of each, on a machine with other load, before the change in the next section.

| | Chromium | Synthetic |
|---|---|---|
| Estimate on the first 5 Mbps step | 3.1 Mbps | 3.0 Mbps |
| Estimate just after the drop to 300 kbps | 149 kbps | 150 kbps |
| Longest pacer delay of the lowest layer after that drop | 2.5 s | 3.2 s |
| Time from the drop until the pacer is empty | 10 s | 17 s |
| Estimate at the end of the 2 Mbps step | 250 kbps | 218 kbps |
| Estimate at the end of the next 5 Mbps step | 484 kbps | 309 kbps |

The synthetic sender was no kinder in any row. Neither returns to its top layer within a 6 s step.

## The backlog after a collapse

Both traces showed 360p and 720p packets and their retransmissions leaving the pacer for seconds after those layers had
stopped, ahead of the only layer that still mattered. libwebrtc removes a stopped layer's packets from the pacer, but only
on the code path of the video layers allocation extension. Offering that extension, without ever reading it, is enough.

| | Without | With |
|---|---|---|
| Chromium, longest pacer delay of the lowest layer | 2.2 s, 2.5 s | 0.45 s, 1.1 s |
| Chromium, frozen in the 18 s around one drop, two paired runs | 12.7%, 25.1% | 8.3%, 21.7% |
| Simulation, 80 senders on swinging lossy uplinks, mean stall | 5.24% | 4.65% |
| The same, worst 1% | 26.2% | 19.2% |

Reading the extension would tell the node sooner that a layer has stopped. That cause was 0.08% of tile time in the same
simulation, so it was not built.

## Three more corrections

Steering the uplink (see uplink-steering.md) exposed behaviour that the first comparison could not show. The model had been kinder in each.

| Chromium | How it showed | Effect of the correction in simulation |
|---|---|---|
| Encodes a key picture whenever the set of active layers changes, and a second when a new layer joins | `keyFramesEncoded` rose with no PLI | 5 to 10 keyframes a sender minute; stall unchanged |
| Reads only the last transport feedback packet of a datagram | An estimate stuck at 1.5 times too small an acknowledged rate | None, once the node sent one in each |
| Forgets a packet once transport feedback acknowledges it | In the source | About 1 point of quality, until the node's probes allowed for it |

## Known differences

- libvpx drops frames when it cannot make them small enough: Chromium fell to 4 to 20 frames a second at 30 to 50 kbps of video.
  The synthetic encoder keeps its frame rate and shrinks its frames and keyframes, as the scenario definitions require.
- libwebrtc's FEC rate table is replaced by a linear fit, and its masks by ours.
- An audio retransmission repeats the original bytes. Chromium writes new header extensions under the old SRTP index.
- A packet that feedback has reported lost stays lost for the estimator if it arrives later.
- The receiver has no playout clock. It delivers a frame when that is decodable, and the checker judges the delay.
- Chromium sent two probes of about 100 ms during the first 5 Mbps step, which the model does not.
