# A gap is whatever is not proven

## Problem

Gaps came from signs of failures: a step in a slot's sequence numbers, a step of the audio watermark, 500 ms without a camera's frame, a tile's pause. Testers found six failures without such a sign, which left up to 20 s of speech missing from a `complete` recording,
and two signs without a failure. A recorder cannot tell a pause from a loss by itself, since both are a lack of packets.

## Options

| Option | Why not |
|---|---|
| Keep the sender's sequence numbers to the recorder | Nodes omit silent frames, slots change their sources, and a loss at the end of a recording has no later packet. It says nothing about an idle screen. |
| A better watermark | It is one time for all sources, and exists to cause rejoins. |
| Forward all silence to the recorder | 1,000 open microphones would cross every section, and a Go sender sends none. |
| Proofs through the signalling | They stop with the recorder's gateway, and each hop needs its own clock conversion. |
| **The sender's node reports when there was nothing to record** | Chosen |

Only the last was built. The report is positive evidence: whatever is lost on the way, media or report, leaves a moment unproven. So the relay, the recorder's node, its link and its disk need no rule of their own.

## The proof

`media/activity` has the types, and `ingest/activity.go` the conditions. A period is quiet if the sender's sequence numbers are contiguous across it and its frames are inaudible or absent. While a pause lasts, it is proven up to 200 ms before the sender's latest packet of any kind.
A later step in the sequence numbers revokes that. 500 ms without any packet proves nothing, and neither does a queue for a video, whose sender then discards pictures without numbering them.

Sender reports would be a stricter proof, by their packet counts. They come every 5 s for audio, so each recording would have ended with a gap.

A camera's regular intervals need no report. The recorder doubts an interval of over 1.7 times the previous two, so that it notices one missing picture, and the node proves those over 1.3 times.
Reporting every interval was rejected, because layers differ in their frame rates.

Each report also says since when its source is on. That dates a source which the roster shows late, as while the recorder's gateway or the store is down.

Reports flow only while a room has a recorder, through the relay's trees and as RTCP. Each period is repeated for 1.5 s, so no report needs a repair.

## What stays unproven

A proof takes up to 1 s, and the roster dates a source's start before its session connects. Listing those edges would give every recording gaps. So an unproven time under 1 s at the end of a manifest or the start of an audio track is in the track's separate list `unproven`.
The first version omitted it, which could hide 1 s of lost speech. Ending `durationMs` at the last proof was rejected, since `compose` would cut the last word. A recorder cannot wait for the proof, because a stop ends its media session.

## Wrong guesses

- Comfort noise was taken for single packets. Chromium follows each with a packet of one byte, so the first filter left all 10 clicks in 4 s.
- A new owner's proof began 200 ms before it had heard the sender, and an idle screen's at the file's last picture if that was within 150 ms. Each hid one lost picture in long runs of the random-fault test.
- The queue estimate of a sender that sends no RTP never falls, and would have denied the proof to an idle screen for good.
- A recorder's first video waited 0.7 to 1.2 s as `downlink`: its nine audio slots used up the initial estimate of 550 kbps. It now starts at 3 Mbps.

## Cost

About 20 to 50 bytes for each source that is on, four times a second, to each section and to the recorder. A room without a recorder pays one comparison for each tick and frame.
