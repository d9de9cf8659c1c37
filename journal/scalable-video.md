# VP9 SVC and H.264 in the one frame model

## Problem

The forwarder was built for VP8 simulcast: each layer is its own SSRC, a tile selects one layer, and it switches at a
keyframe. VP9 L3T3_KEY breaks two of those assumptions. All layers share one SSRC and one sequence space, and in a key
picture each spatial layer references the one below. H.264 breaks another: its payload format does not number frames.

## Spatial layers: prefix the key picture

| Option | Cost | Result |
|---|---|---|
| Teach tiles about spatial layers: queue lower layers first, per-tile marker bit, per-tile active decode targets | Changes in tile, cache, pacer and repair, which were being tuned at the same time | Designed, not built |
| Copy the lower layers of a key picture in front of the upper one, so that each spatial layer is a self-contained stream | One extra copy of the lower keyframes for each key picture, shared by all receivers | Chosen |

With the prefix, tile, cache, allocator and repair need no knowledge of SVC. The same rule also forwards full SVC (L3T3), at
one extra copy for each frame; a frame is decodable only if an earlier frame of its own layer contains every part that
it references. A tile that starts on a key picture can receive the lowest layer twice or three times (S0, then S0+S1, then
S0+S1+S2), as it receives several keyframes in simulcast.

## One assembler for each spatial layer

The simulcast rule holds a decodable frame for 60 ms and then skips every earlier one. In one sequence space that would
let the next S0 frame skip an S2 base-layer frame that is still under repair, which breaks the top layer at every loss
once the round trip exceeds the hold time. This was seen on paper, before any run. Each spatial layer now has its own
assembler, to which the packets of other layers are padding. `TestLostPacketDelaysOnlyItsSpatialLayer` holds that in place.

`TestFramesStayDecodableOnLossyLinks` (5% loss in bursts of two and 1% reordering on both links, 60 ms RTT each, 20 s) gave
29.3 to 29.9 frames a second and no key picture for each of seven sender variants.

## Where references come from

| Sender | Source of references |
|---|---|
| Any codec with the dependency descriptor | The descriptor |
| VP9, flexible mode | P_DIFF |
| VP9, non-flexible mode | The group in the scalability structure, or the previous picture |
| VP8 | Picture ID, TL0PICIDX and sync flag |
| H.264 | The latest reference frame, with no packet missing since |

- The descriptor is read when a frame is complete, not when its packet arrives. Its templates are only in a keyframe's
  first packet, and if that packet is being repaired, the upper layers of the same picture cannot be read yet.
- Negotiating the descriptor makes Chromium omit VP8's layer fields, and a VP9 sender keeps it when it falls back to VP8.
  The VP8 adapter therefore restores the temporal layer and sync flag from it.
- Receivers get no descriptor. VP9 goes out in flexible mode, which every VP9 receiver has, and picture IDs keep the
  sender's gaps, so that references need no rewriting. Rewriting descriptors would need a template offset and a frame number
  offset for each slot, and a second path for receivers that decline the extension.
- Decode targets and chains are skipped. They let a forwarder guess what a lost frame was; ours waits for whole frames and
  checks explicit references.

## H.264

- Frames are converted to Annex B and packetized again. Keeping the sender's packets would save two copies, but their
  payloads can exceed the node's 1,200-byte limit once its header extensions are added.
- No flag marks a frame's first packet. A frame starts at its SPS, or at its first slice if that is not IDR. A packet with
  only a delimiter or SEI would make that ambiguous, so it is dropped.
- Chromium holds an H.264 delta frame until every earlier packet has arrived. The repairer therefore never gives up on a
  sent H.264 packet, as it does for the upper temporal layers of VP8 and VP9.

## Mixed rooms

When a subscriber lacks the sender's codec, its tile is paused with the reason `codec` and the sender is told to use VP8
for the rest of its session. Switching back would cost every receiver a keyframe each time such a member came or went.

## A lip-sync bug that the field case found

With video 300 ms behind audio, a slot that was bound before its source's first sender report took the arrival time for
the capture time. The next layer switch bound by the report, which moved the timeline by 323 ms while the receiver still
held the old mapping. The slot now keeps its shift across sources. The first guess, that the replayed chain's squeezed
timestamps were to blame, was wrong: the error had the other sign.
