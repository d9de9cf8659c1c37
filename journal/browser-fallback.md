# The fallback stream in browsers

## Problem

The node and the Go SDK had the fallback stream, and browsers did not. Commit a0b6490 had a JavaScript half, built on other slot code that lacked most of main's fixes.
Its entries `fallback-layer`, `fallback-parity` and `browser-display` have the design and its tuning. This port tuned nothing.

## Choices

| Question | Options | Choice |
|---|---|---|
| When a merger may read a slot | a0b6490's check of each frame; main's rule for an element | Main's. The merger connects and disconnects as an element would, so the keyframe gate's guarantee covers it. It loses a slot's first frame or two after a change of member. |
| When a merger starts | At the `slots` message; at the fallback slot's first keyframe | The keyframe. A sender without a fallback stream then costs no merging. |
| Between direct and merged play | A new stream, as for a change of slot; a swap within the stream | The swap, around a placeholder so that the stream is never empty. A new stream empties the element. |
| Lip sync | a0b6490's `lip-sync.js`; main's `audioDelaysMs` | Main's, which already includes the covered playout delay. We did not compare them. |
| Slots of a small room | All 42 m-lines; a0b6490's filter | The filter. It also adds any slot that `slots` names, since a tile keeps a high slot when its room shrinks. |
| A hidden Firefox page, which cannot read frames | Play the sharp slot and still accept the stream; withdraw `acceptsFallback` | Withdraw it. The node would otherwise stop the sharp stream of a tile in another window. |
| Other browsers | Detect features; only Chromium and Firefox | Only those. A browser that reported no RTP timestamps would freeze whenever only the fallback is sent. |

## Rewinds that the port had at first

| Seen | Cause | Fix |
|---|---|---|
| Firefox, after a hidden tab, in the first run of a0b6490's test | Inferred from the code: the merger ended at once, and the stopped sharp slot's last frame was older. | A merger ends only when the sharp slot has reached its picture. |
| Firefox, by 33 ms, with 5 senders on 3 busy cores | The element showed one more frame of the slot after the swap, since the media graph lagged. | The merger holds its first frame until the graph has passed, and starts after the slot's latest frame. |

Afterwards 70 swaps in Firefox and 77 in Chromium, with every process on one busy core, had no rewind and no wrong frame. On idle cores a swap shows as a gap of 35 to 85 ms.
One race remains in principle: Firefox's hidden element can advance between its frame callback and the copy. No run showed it.

## Results

`run.js call --seconds 72`, alternately with `--without-fallback`, on 5 cores of a machine at a load average of about 40. Each cell has a weak receiver, a weak sender, and both.

| Seed | Still with the stream, % | Without | Time at 90p, % |
|---|---|---|---|
| 21 | 0.08 / 0.45 / 0.32 | 1.05 / 2.42 / 4.77 | 6 / 4 / 13 |
| 22 | 0.71 / 0.34 / 1.37 | 6.08 / 3.10 / 18.86 | 30 / 4 / 35 |
| 23 | 0.43 / 0.07 / 1.02 | 6.46 / 2.72 / 14.60 | 24 / 3 / 20 |

The goals of 0.3 / 0.2 / 0.7% are missed, at 0.41 / 0.29 / 0.90%. The stream costs a good receiver of a weak sender 105 ms of delay.
Lip sync is within 100 ms for 93 / 88 / 82% of the speech, against 93 / 97 / 91% without.

## The parity test

a0b6490's check, no gap of 1 s while every 16th base frame is delayed, also passes without parity here: the node sends a keyframe after about 600 ms.
`fallback.test.js` therefore also waits for a shown picture of the backup decoder. It fails without `acceptsParity`, and without `acceptsFallback`.
On overloaded cores, gaps of up to 1.3 s remained with parity. In one trace they lay at delayed frames that were not restored. The benchmark has not measured parity by itself.

## Open

- Four runs with `--firefox` lacked CPU and are invalid. None had a rewind or a wrong frame.
- A joiner's first picture took a median of 1,034 ms with the stream and 977 ms without, at a load average over 60. Neither figure means much.
- The browser's CPU cost (`run.js grid`) is not measured. Nor is a takeover in a room of 14 or more videos, whose offers have all 42 m-lines.
- Firefox sends the stream at about 30 kbps when asked for 20, and the node budgets 24.
- An element without a CSS size shrinks to 160x90 while it shows the fallback.
