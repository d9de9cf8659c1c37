# Keyframes: surviving the wait for a lower layer

## Problem

When a link collapses, a tile must move to a lower layer, and that needs a keyframe. One request keys every layer of the sender
and costs all of its receivers, so requests must also be rare.

## Options

Two seeds of 106 participants, half on weak downlinks, with lossy but fast uplinks. Percentages.

| Variant | Weak stall | Good stall | Worst 1% | Keyframes a sender minute |
|---|---|---|---|---|
| Frame skipping and the cached chain (chosen) | 4.35 | 0.27 | 9.7 | 16 |
| Without frame skipping: the old layer stops at once | 4.29 | 0.27 | 9.3 | 16 |
| Without the cached chain | 4.62 | 0.67 | 11.3 | 19 |
| With a scheduled keyframe every 1.5 s as well | 5.49 | 0.27 | 18.4 | 41 |
| The same, replaying chains of up to 200 ms | 5.48 | 0.29 | 14.0 | 41 |

- **The cached chain** is the clear gain, and mostly on good links: when a weak sender's upper layer stops or blocks, its
  receivers switch at once and the struggling uplink is not asked for a keyframe. On a collapsed downlink the chain is usually
  larger than a new keyframe. Replaying chains of 250 ms instead of 120 ms raised weak stall from 5.15 to 6.05.
- **Frame skipping,** sending only the old layer's base frames until the keyframe comes, gains nothing on these links. After a real
  collapse those frames do not fit either. It stays, because it is what keeps the picture when a tile shrinks or the speaker changes.
- **Scheduled keyframes** were the worst. We expected short chains to pay for them. But Chromium keys all layers together, and
  each keyframe is 200 ms of a weak link's time.
- A keyframe budget of one in 0.6 s instead of 1.3 s changed nothing (3.86 against 3.96), so the budget is not what stalls tiles.

## Lip sync

Browsers synchronize fixed pairs of slots, and there are three audio slots. An audio slot for every tile would need no moves, but
39 m-lines would slow the offer that is applied at takeover; this was not measured. We move the speaker's tile at a shared keyframe
instead. On `peak.yaml`, 88% of speakers' frames are in a paired slot, with an offset of 5 ms.
